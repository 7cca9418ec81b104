/* shift SECONDS HEAP_KIB CHECKPOINT_EVERY SPAWN_AFTER_MS BACKLOG_MIB IS_HOT: the ring, with habits that change.
 *
 * Left to itself it comes to recover as a whole. About SPAWN_AFTER_MS from its start, unless that is 0, each rank begins
 * to spawn children that end at once, and so it must change back. Each rank also stays BACKLOG_MIB behind with
 * long messages from its neighbour, so that its record is large. If IS_HOT, it rewrites its heap in every 16 steps.
 * Rank 0 outlives rank 1, and spawns once more when that has ended. */
static void shift(unsigned long step, unsigned long pages, char **argv);
static void outlive(void);
#define EACH_STEP shift
#define AT_END outlive
#include "ring.c"

/* A sender blocks when it is 4 MiB ahead on one stream, so the backlog is dealt out to several ports. */
enum { BACKLOG_PORT = 17, PORTS = 8, PIECES_IN_MIB = 4, PIECE_WORDS = 65536, BROOD = 3 };

static int64_t short_child(void *argument, size_t len) {
    me = tw_me();
    u64 result = mix(now_ms(), draw());
    hash = mix(mix(mix(mix(0, 'K'), tw_parent()), *(u64 *)argument), result);
    /* Not through `say`, since a child that holds a file is not joined early. */
    printf("%lx 0 K %lx %lx %lx %lx\n", me, tw_parent(), *(u64 *)argument, result, hash);
    return result;
}

static void breed(void) {
    tw_thread kids[BROOD];
    u64 arguments[BROOD];
    for (int i = 0; i < BROOD; i++) {
        arguments[i] = mix(hash, i);
        require(tw_spawn(short_child, &arguments[i], 8, &kids[i]) == TW_OK, "spawn");
    }
    for (int i = 0; i < BROOD; i++) join(kids[i], arguments[i]);
}

/* Each piece follows from the one before and from its sender's history. */
static void lag(u64 pieces) {
    static u64 piece[PIECE_WORDS], sent, heard, count, taken;
    do {
        piece[0] = hash, sent = mix(sent, hash);
        for (u64 i = 1; i <= sent % PIECE_WORDS; i++) piece[i] = mix(sent, i);
        require(tw_port_send(BACKLOG_PORT + count % PORTS, (me + 1) % size, piece, 8 + sent % PIECE_WORDS * 8) == TW_OK, "send");
    } while (++count <= pieces);
    tw_envelope from;
    require(tw_port_recv(BACKLOG_PORT + taken++ % PORTS, (me + size - 1) % size, TW_FOREVER, piece, sizeof piece, &from) == TW_OK, "receive");
    heard = mix(heard, piece[0]);
    require(from.len == 8 + heard % PIECE_WORDS * 8, "a piece's length");
    for (u64 i = 1; i <= heard % PIECE_WORDS; i++) require(piece[i] == mix(heard, i), "a piece's bytes");
}

static void shift(u64 step, u64 pages, char **argv) {
    static u64 spawn_at_ms;
    u64 after_ms = atol(argv[4]), backlog_mib = atol(argv[5]), is_hot = atol(argv[6]);
    if (step == 1) spawn_at_ms = now_ms() + after_ms + draw() % (after_ms / 2 + 1);
    if (after_ms && step % 8 == me % 8 && now_ms() >= spawn_at_ms) breed();
    if (backlog_mib && step % 8 == 0) lag(backlog_mib * PIECES_IN_MIB);
    for (u64 page = step % 16; is_hot && page < pages; page += 16) inspect(page), fill(page, mix(hash, page));
}

static void outlive(void) {
    if (me == 0) require(tw_recv_from(1, message, sizeof message, NULL) == TW_SENDER_ENDED, "the end of rank 1");
    if (me != 1) usleep(draw() % 500000);
    if (me == 0) breed(), tw_checkpoint();
}
