/* Carries out its arguments: w NAME MIB appends until refused, m NAME maps, u NAME unlinks, l FROM TO links, r FROM TO renames, t NAME MIB truncates, s sleeps, d prints dots. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static char bytes[1 << 20];
int main(int count, char **w) {
    setbuf(stdout, 0), memset(bytes, 1, sizeof bytes);
    for (w++; *w; w++) {
        char op = **w, *name = op == 's' || op == 'd' ? 0 : *++w;
        int file = op == 'w' || op == 'm' ? open(name, O_RDWR | O_CREAT | O_APPEND, 0644) : -1;
        if (op == 'w') {
            long done = 0, mib = atol(*++w);
            while (done < mib && write(file, bytes, sizeof bytes) == sizeof bytes) done++;
            printf("%s %ld\n", name, done);
        }
        if (op == 'm' && mmap(0, lseek(file, 0, SEEK_END), PROT_READ, MAP_SHARED, file, 0) == MAP_FAILED) puts("no map");
        if (op == 'u') unlink(name);
        if (op == 'l' && link(name, *++w)) puts("no link");
        if (op == 'r') rename(name, *++w);
        if (op == 't' && truncate(name, atol(*++w) << 20)) return 1;
        if (op == 's') puts("asleep"), sleep(3600);
        if (op == 'd') for (puts("asleep");; puts(".")) usleep(100000);
        close(file);
    }
}
