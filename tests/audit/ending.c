/* ending UNIX_MS SPREAD_MS: ranks that all end at about that time, in the ledger's format.
 *
 * Their last mail, lines and files depend on the clock and on arrival order, no checkpoint follows them, and
 * some mail is never read. So a job that is called finished too early, or replayed in part, shows. */
#define main ledger_main
#include "ledger.c"
#undef main

int main(int argc, char **argv) {
    tw_main();
    me = tw_me(), size = tw_size();
    u64 end_ms = atol(argv[1]) - draw() % (atol(argv[2]) + 1), step = 0;
    do {
        while (take(0)) {}
        if (me) post(hash % me, ++step);
        usleep(10000);
    } while (now_ms() < end_ms);
    /* Mail goes only downwards, so the highest rank can exit while all of its own is on the way. */
    for (u64 to = 0; to < me; to++) {
        say('T', to, 0, __builtin_bswap64(now_ms()));
        for (int i = 0; i < 20; i++) post(to, ++step);
        post(to, LAST);
    }
    while (ended < size - 1 - me) take(TW_FOREVER);
    for (u64 to = 0; to < size; to++) tw_port_send(16, to, message, sizeof message);
    for (int i = 0; i < 100; i++) say('T', i, 0, now_ms());
    say('E', 0, 0, 0);
    char name[32];
    for (int bulk = 0; bulk < 2; bulk++) {
        sprintf(name, bulk ? "bulk-%lu" : "end-%lu", me);
        FILE *file = fopen(name, "w");
        for (int i = 0; i < (!bulk ? 1 : me == 1 ? 50000 : 500); i++) fprintf(file, "%lx", hash);
        require(!fclose(file), "an output file");
    }
}
