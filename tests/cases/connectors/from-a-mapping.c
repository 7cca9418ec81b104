/* Prints the last six bytes of `data`, which go from a mapping by the way that its argument names. */
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
    int input = open("data", O_RDONLY), ends[2];
    off_t len = lseek(input, 0, SEEK_END), at = strcmp(words[1], "large") ? 0 : 1L << 30;
    char copy[6];
    if (write(2, "began\n", 6) != 6) return 1;
    char *last = (char *)mmap(0, len, PROT_READ | (strcmp(words[1], "copy") ? 0 : PROT_WRITE), MAP_PRIVATE, input, 0) + len - 6;
    if (!strcmp(words[1], "pipe")) {
        if (pipe(ends) || write(ends[1], last, 6) != 6 || read(ends[0], last = copy, 6) != 6) return 1;
    } else if (at || !strcmp(words[1], "file")) {
        int file = open("/tmp/copy", O_RDWR | O_CREAT, 0600);
        if (pwrite(file, last, 6, at) != 6 || pread(file, last = copy, 6, at) != 6) return 1;
    }
    return write(1, last, 6) != 6;
}
