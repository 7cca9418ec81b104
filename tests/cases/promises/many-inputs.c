/* Checks that each file in `reads` holds its own name so many times, by reading and by mapping, and counts them. */
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
    static char read_in[1 << 16], path[300], line[100];
    long files = 0;
    DIR *folder = opendir("reads");
    for (struct dirent *entry; (entry = readdir(folder));) {
        if (strncmp(entry->d_name, "sample-", 7)) continue;
        sprintf(path, "reads/%s", entry->d_name);
        int file = open(path, O_RDONLY);
        long name_len = strlen(entry->d_name), len = read(file, read_in, sizeof read_in);
        if (len != atol(entry->d_name + 7) % 300 * name_len) return 1;
        for (long at = 0; at < len; at += name_len)
            if (memcmp(read_in + at, entry->d_name, name_len)) return 2;
        if (len) {
            char *mapped = mmap(0, len, PROT_READ, MAP_PRIVATE, file, 0);
            if (mapped == MAP_FAILED || memcmp(mapped, read_in, len) || (len % 4096 && mapped[len]) || munmap(mapped, len)) return 3;
        }
        close(file), files++;
    }
    struct stat about;
    if (stat("reads/empty", &about) || !S_ISDIR(about.st_mode)) return 4;
    printf("%ld %s", files, fgets(line, sizeof line, stdin));
}
