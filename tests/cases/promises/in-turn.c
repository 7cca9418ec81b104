/* Rank 0 computes in a table of 60 MiB and frees it. Rank 1 then does the same, but keeps its table. */
#include <stdio.h>
#include <unistd.h>
#include <tidewater.h>

#define TABLE_BYTES (60 << 20)

int main(void) {
    char token = 0;
    int is_first = tw_me() == 0;
    if (!is_first) tw_recv_from(0, &token, 1, NULL);
    volatile char *table = malloc(TABLE_BYTES);
    if (!table) return 1;
    for (long step = 0; step < 200000000; step++) table[step * 64 % TABLE_BYTES]++;
    if (is_first) free((char *)table), sleep(1), tw_send(1, &token, 1);
    puts("computed");
    fflush(stdout);
    sleep(1000);
}
