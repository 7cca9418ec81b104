/* Looks for the file that the last five bytes of a mapping of `data` name. */
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    int input = open("data", O_RDONLY);
    off_t len = lseek(input, 0, SEEK_END);
    return access((char *)mmap(0, len, PROT_READ, MAP_PRIVATE, input, 0) + len - 5, R_OK) != 0;
}
