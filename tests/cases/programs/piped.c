/* Prints one fact, which a native run gives too. */
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char bytes[100];
    int count = 0;
    if (!strcmp(argv[1], "files")) {
        DIR *folder = opendir(".");
        for (struct dirent *entry; (entry = readdir(folder));) count += entry->d_type == DT_REG;
    } else if (read(0, bytes, 7) == 7) {
        count = read(open("/dev/stdin", O_RDONLY), bytes, sizeof bytes);
    }
    printf("%d\n", count);
}
