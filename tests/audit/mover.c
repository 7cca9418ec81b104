/* mover honest|hostile: ranks 0 and 1 spin, after 10 s, and the others sleep, to be moved about.
 * A hostile spinner first takes its worker over, so that it heeds no rate. */
#define main hostile_main
#include "../programs/native/hostile.c"
#undef main

int main(int argc, char **argv) {
    sleep(atol(getenv("TIDEWATER_RANK")) < 2 ? 10 : 1000);
    if (!strcmp(argv[1], "hostile")) take_over(), spin_for_ever(NULL, 0);
    for (;;) __asm__ volatile("");
}
