/* Code to put anywhere in any ELF file. For each page of the image, it prints what the process may do there, and a hash of its bytes.
 * The numbers at `places` are filled in: its own address in the file, and the first and the last of the image. */
__asm__(".text; .globl _start; _start: lea _start(%rip), %rdi; lea places(%rip), %rsi; call probe;"
        ".org 24; places: .quad 0, 0, 0");

static inline long call(long number, long a, const void *b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}

void probe(char *self, long *places) {
    char line[18], *base = self - places[0];
    int ends[2];
    call(22, (long)ends, 0, 0);
    for (char *page = base + places[1]; page < base + places[2]; page += 4096) {
        unsigned long hash = 0;
        line[0] = '-';
        if (call(1, ends[1], page, 1) == 1) {
            line[0] = call(0, ends[0], page, 1) == 1 ? 'w' : (call(0, ends[0], line + 1, 1), 'r');
            for (int at = 0; at < 512; at++) hash = (hash ^ hash >> 29 ^ ((long *)page)[at]) * 0x9e3779b97f4a7c15;
        }
        for (int at = 1; at < 17; at++, hash >>= 4) line[at] = 'a' + (hash & 15);
        line[17] = '\n';
        call(1, 1, line, 18);
    }
    call(231, 0, 0, 0);
}
