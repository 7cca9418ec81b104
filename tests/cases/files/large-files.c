// Uses files that are larger than a thread's memory, and prints only what a native run prints too.
//   mix STEPS PAUSE_US   every kind of call, at random, on three files
//   stream MIB PAUSE_S   writes a scratch file and `out`, pauses, and reads both back
//   fill MIB             writes until that fails, reads that back, deletes it, and writes `out`
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <unistd.h>

#define MIB (1L << 20)
#define CHECK(holds) ((holds) ? 0 : (fprintf(stderr, "line %d: %m\n", __LINE__), exit(1), 0))

static uint64_t words[3 * MIB / 8], state = 1, digest;
static char *scratch_name;

static uint64_t draw(uint64_t below) {
    state = state * 6364136223846793005u + 1442695040888963407u;
    return (state >> 20) % below;
}

static void *fresh(long len) {
    uint64_t first = draw(-1);
    for (long i = 0; i < (len + 7) / 8; i++) words[i] = (first + i) * 0x9e3779b97f4a7c15u;
    return words;
}

static void absorb(const void *bytes, long len) {
    CHECK(len >= 0);
    long i = 0;
    for (; i + 8 <= len; i += 8) digest = (digest << 7 | digest >> 57) + ((const uint64_t *)bytes)[i / 8];
    for (; i < len; i++) digest = digest * 31 + ((const unsigned char *)bytes)[i];
    digest = digest * 33 + len;
}

static long absorb_file(int file) {
    long at = 0;
    for (long len; (len = pread(file, words, 100000, at)); at += len) absorb(words, len);
    return at;
}

static int create(const char *name) {
    int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0644);
    CHECK(file >= 0);
    return file;
}

static int stream(const char *name, long mib) {
    int file = create(name);
    for (long i = 0; i < 16 * mib; i++) CHECK(write(file, fresh(MIB / 16), MIB / 16) == MIB / 16);
    return file;
}

static void mix(int steps, int pause_us) {
    int files[] = {stream("draft", 60), stream(scratch_name, 50), create("sparse")};
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    CHECK(!unlink(scratch_name) && !rename("draft", "final") && pwrite(files[2], "x", 1, 70 * MIB) == 1);
    for (int step = 0; step < steps; step++) {
        int nth = draw(3), file = files[nth], other = files[(nth + 1) % 3];
        off_t size = lseek(file, 0, SEEK_END), at = draw(4) ? draw(80 * MIB) : draw(80) * MIB;
        long len = 1 + draw(draw(3) ? 9000 : sizeof words);
        switch (draw(12)) {
        case 0 ... 2:
            CHECK(pwrite(file, fresh(len), len, at) == len);
            break;
        case 3: {
            struct iovec halves[] = {{(char *)fresh(len) + len / 2, len - len / 2}, {words, len / 2}};
            CHECK(pwritev(file, halves, 2, at) == len);
            break;
        }
        case 4:
            CHECK(write(log, fresh(len), len) == len);
            break;
        case 5:
            CHECK(draw(4) ? !fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, len) : !ftruncate(file, 40 * MIB + at / 2));
            break;
        case 6:
            lseek(other, draw(80 * MIB), SEEK_SET);
            for (long sent = 1; len && sent; len -= sent) CHECK((sent = sendfile(other, file, &at, len)) >= 0);
            break;
        case 7: {
            int is_shared = draw(8) == 0;
            at = draw(is_shared ? 2 * MIB : size - len) & -4096;
            char *view = mmap(0, len, PROT_READ | PROT_WRITE, is_shared ? MAP_SHARED : MAP_PRIVATE, file, at);
            CHECK(view != MAP_FAILED);
            absorb(view, len);
            view[len - 1] = step;
            munmap(view, len);
            break;
        }
        default:
            absorb(words, pread(file, words, len, at));
        }
        if (step % 20 == 0) printf("step %d %lx\n", step, digest);
        usleep(pause_us);
    }
    for (int nth = 0; nth < 3; nth++) absorb_file(files[nth]);
}

int main(int count, char **args) {
    setlinebuf(stdout);
    CHECK(asprintf(&scratch_name, "%s/scratch", getenv("TMPDIR") ?: "/tmp") > 0);
    if (!strcmp(args[1], "mix")) {
        mix(atoi(args[2]), atoi(args[3]));
    } else if (!strcmp(args[1], "stream")) {
        int scratch = stream(scratch_name, atoi(args[2])), out = stream("out", atoi(args[2]));
        puts("written");
        sleep(atoi(args[3]));
        absorb_file(scratch), absorb_file(out);
    } else {
        int file = create(scratch_name);
        long size = 0;
        for (long len; (len = write(file, fresh(MIB), MIB)) > 0;) size += len;
        printf("%s after %ld MiB\n", strerrorname_np(errno), size / MIB);
        CHECK(absorb_file(file) == size && !close(file) && !unlink(scratch_name));
        state = 1, digest = 0;
        absorb_file(stream("out", atoi(args[2])));
    }
    printf("done %lx\n", digest);
}
