/* mover honest|hostile SECONDS: ranks 0 and 1 spin after 10 s. The others, which are there to be moved, sleep so long first.
 * A hostile spinner first takes its worker over, so that it heeds no rate. */
#define main hostile_main
#include "../programs/native/hostile.c"
#undef main

int main(int argc, char **argv) {
    int is_first = atol(getenv("TIDEWATER_RANK")) < 2;
    sleep(is_first ? 10 : atol(argv[2]));
    if (is_first && !strcmp(argv[1], "hostile")) take_over(), spin_for_ever(NULL, 0);
    for (;;) __asm__ volatile("");
}
