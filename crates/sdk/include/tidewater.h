/* Messages, spawning and checkpoints for C and C++ programs that run on Tidewater.
 *
 * There is nothing to link. Build with `gcc -O2 -fPIE -static-pie`, and start with `tidewater run`.
 * Every message arrives once and in its sender's order, whatever moves or crashes meanwhile.
 * Started directly, a program is rank 0 of 1, and mail and spawning fail with TW_NOT_ON_TIDEWATER.
 *
 * The numbers here are those of the crate `tidewater-abi`. */

#ifndef TIDEWATER_H
#define TIDEWATER_H

#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* Names a thread of this job, wherever it runs. A rank's id is its rank. */
typedef uint64_t tw_thread;

#define TW_ANYONE UINT64_MAX
#define TW_FOREVER UINT64_MAX

/* A port that nobody reads holds up no other. Programs may use this one, and those from 16 to 2^48. */
#define TW_DEFAULT_PORT 0

/* What calls return. */
enum {
    TW_OK = 0,
    TW_INVALID = -1,
    TW_NO_SUCH_THREAD = -2,
    TW_TOO_LARGE = -3,
    TW_TIMED_OUT = -4,
    TW_SENDER_ENDED = -5,
    TW_REFUSED = -6,
    TW_NOT_ON_TIDEWATER = -100,
    TW_BUFFER_TOO_SMALL = -101,
    TW_OUT_OF_MEMORY = -102,
    TW_CHILD_FAILED = -103
};

/* Describes a message. */
typedef struct {
    tw_thread from;
    size_t len;
} tw_envelope;

/* What a spawned thread runs. It may use `tw_send(tw_parent(), ...)` for a larger result. */
typedef int64_t (*tw_function)(void *argument, size_t len);

static inline const char *tw_strerror(int error) {
    switch (error) {
    case TW_OK: return "no error";
    case TW_NO_SUCH_THREAD: return "the job has no such rank";
    case TW_TOO_LARGE: return "a message may be 1 GiB at most; send it in parts";
    case TW_TIMED_OUT: return "no message came in time";
    case TW_SENDER_ENDED: return "the sender has ended, and all its messages have been received";
    case TW_REFUSED: return "the spawn was refused; tw_refusal says why";
    case TW_NOT_ON_TIDEWATER: return "this program needs a cluster; start it with `tidewater run`";
    case TW_BUFFER_TOO_SMALL: return "the message is longer than the buffer";
    case TW_OUT_OF_MEMORY: return "there is no memory for the message";
    case TW_CHILD_FAILED: return "the thread crashed or exited before it returned";
    default: return "an argument is invalid";
    }
}

/* Names that end in an underscore are not for programs to use. */
enum { TW_ME_ = 1, TW_SIZE_, TW_PARENT_, TW_SEND_, TW_RECEIVE_, TW_SPAWN_, TW_CHECKPOINT_,
       TW_PROGRESS_, TW_REFUSAL_, TW_PROGRAM_ = 11 };
enum { TW_START_PORT_ = 1, TW_JOIN_PORT_ = 2, TW_EXITED_ = 0, TW_RETURNED_ = 1 };

static inline int64_t tw_call_(uint64_t call, uint64_t a, uint64_t b, uint64_t c, uint64_t d) {
    typedef int64_t (*gate)(uint64_t, uint64_t, uint64_t, uint64_t, uint64_t);
    static int64_t version;
    if (!version) /* A worker answers this system call with its version, and Linux with -ENOSYS. */
        __asm__ volatile("syscall" : "=a"(version) : "0"((int64_t)0x7469) : "rcx", "r11", "memory");
    if (version < 1) return TW_NOT_ON_TIDEWATER;
    return ((gate)((uintptr_t)1 << 36))(call, a, b, c, d);
}

/* The calling thread's id. */
static inline tw_thread tw_me(void) {
    int64_t id = tw_call_(TW_ME_, 0, 0, 0, 0);
    return id < 0 ? 0 : (tw_thread)id;
}

/* The rank of one of the job's first threads, from 0. In a spawned thread it is just the id. */
static inline uint64_t tw_rank(void) { return tw_me(); }

/* How many threads the job was started with. */
static inline uint64_t tw_size(void) {
    int64_t size = tw_call_(TW_SIZE_, 0, 0, 0, 0);
    return size < 0 ? 1 : (uint64_t)size;
}

static inline tw_thread tw_peer(uint64_t rank) { return rank; }

/* The thread that spawned this one, or TW_ANYONE in a rank. */
static inline tw_thread tw_parent(void) {
    int64_t id = tw_call_(TW_PARENT_, 0, 0, 0, 0);
    return id < 0 ? TW_ANYONE : (tw_thread)id;
}

/* Returns once this thread's state is on the disks of two machines. */
static inline void tw_checkpoint(void) { tw_call_(TW_CHECKPOINT_, 0, 0, 0, 0); }

/* Counts more work as done, for progress bars and reports. */
static inline void tw_progress(uint64_t units) { tw_call_(TW_PROGRESS_, units, 0, 0, 0); }

/* Sends a copy of the bytes. Blocks only while `to` is megabytes behind. */
static inline int tw_port_send(uint64_t port, tw_thread to, const void *bytes, size_t len) {
    return (int)tw_call_(TW_SEND_, to, port, (uintptr_t)bytes, len);
}

/* Waits for the next message of `from`, or of TW_ANYONE. One that is longer than the buffer is only
 * described, and stays its sender's next. With a null buffer that is true of every message. */
static inline int tw_port_recv(uint64_t port, tw_thread from, uint64_t timeout_ns, void *buffer,
                               size_t capacity, tw_envelope *envelope) {
    uint64_t request[8] = {from, port, timeout_ns, !buffer, (uintptr_t)buffer, capacity, 0, 0};
    int result = (int)tw_call_(TW_RECEIVE_, (uintptr_t)request, 0, 0, 0);
    if (result < 0) return result;
    if (envelope) {
        envelope->from = request[6];
        envelope->len = request[7];
    }
    return result || !buffer ? TW_OK : TW_BUFFER_TOO_SMALL;
}

/* Like tw_port_recv, for a message of any length. The caller frees `*bytes`. */
static inline int tw_port_recv_alloc(uint64_t port, tw_thread from, uint64_t timeout_ns,
                                     void **bytes, tw_envelope *envelope) {
    int error = tw_port_recv(port, from, timeout_ns, NULL, 0, envelope);
    if (error) return error;
    /* Another pthread may take that message meanwhile, so the same question is asked again. */
    do {
        if (!(*bytes = malloc(envelope->len + 1))) return TW_OUT_OF_MEMORY;
        error = tw_port_recv(port, from, timeout_ns, *bytes, envelope->len, envelope);
        if (error) free(*bytes), *bytes = NULL;
    } while (error == TW_BUFFER_TOO_SMALL);
    return error;
}

static inline int tw_send(tw_thread to, const void *bytes, size_t len) {
    return tw_port_send(TW_DEFAULT_PORT, to, bytes, len);
}

/* For the three receives below, a null buffer, such as an empty vector's, takes an empty message. */
static inline int tw_take_(tw_thread from, uint64_t timeout_ns, void *buffer, size_t capacity,
                           tw_envelope *envelope) {
    char none;
    return tw_port_recv(TW_DEFAULT_PORT, from, timeout_ns, buffer ? buffer : &none,
                        buffer ? capacity : 0, envelope);
}

static inline int tw_recv(void *buffer, size_t capacity, tw_envelope *envelope) {
    return tw_take_(TW_ANYONE, TW_FOREVER, buffer, capacity, envelope);
}

/* Cheaper than tw_recv, which has to log who came next. */
static inline int tw_recv_from(tw_thread from, void *buffer, size_t capacity, tw_envelope *envelope) {
    return tw_take_(from, TW_FOREVER, buffer, capacity, envelope);
}

static inline int tw_recv_timeout(uint64_t timeout_ns, void *buffer, size_t capacity,
                                  tw_envelope *envelope) {
    return tw_take_(TW_ANYONE, timeout_ns, buffer, capacity, envelope);
}

/* A function is named to a child by the file that holds it, and its distance from that file's start.
 * The executable's path is empty. */
typedef struct { uintptr_t offset; char path[4096]; } tw_code_;

/* As in <link.h> and <dlfcn.h>, which would need _GNU_SOURCE. */
typedef struct { uint32_t type, flags; uintptr_t offset, address, unused[2], len, align; } tw_segment_;
typedef struct { uintptr_t base; const char *path; const tw_segment_ *segments; uint16_t count; } tw_file_;
extern int tw_each_file_(int (*)(tw_file_ *, size_t, void *), void *) __asm__("dl_iterate_phdr");
extern void *tw_symbol_(void *, const char *) __asm__("dlsym") __attribute__((weak));

/* Where a loaded file starts. `*len` is how far it reaches. */
static inline uintptr_t tw_start_of_(const tw_file_ *file, uintptr_t *len) {
    uintptr_t start = UINTPTR_MAX;
    for (const tw_segment_ *it = file->segments; it < file->segments + file->count; it++) {
        if (it->type != 1) continue;
        if (start == UINTPTR_MAX) start = it->address - it->offset;
        *len = it->address + it->len - start;
    }
    return file->base + start;
}

/* These turn the `offset` of a tw_code_ from an address into a distance, and back. */
static inline int tw_name_code_(tw_file_ *file, size_t size, void *data) {
    tw_code_ *code = (tw_code_ *)data;
    uintptr_t len = 0, offset = code->offset - tw_start_of_(file, &len);
    (void)size;
    if (offset >= len || strlen(file->path) >= sizeof code->path) return 0;
    code->offset = offset;
    strcpy(code->path, file->path);
    return 1;
}

static inline int tw_find_code_(tw_file_ *file, size_t size, void *data) {
    tw_code_ *code = (tw_code_ *)data;
    uintptr_t len;
    (void)size;
    if (strcmp(file->path, code->path)) return 0;
    code->offset += tw_start_of_(file, &len);
    return 1;
}

/* Loads the function's library, if the parent had opened that itself. */
static inline tw_function tw_load_(tw_code_ *code) {
    enum { LAZY = 1 };
    if (!tw_each_file_(tw_find_code_, code)) {
        /* A static program that named dlopen would get a warning from the linker. */
        uintptr_t open = tw_symbol_ ? (uintptr_t)tw_symbol_(NULL, "dlopen") : 0;
        if (!open || !((void *(*)(const char *, int))open)(code->path, LAZY) ||
            !tw_each_file_(tw_find_code_, code)) {
            fprintf(stderr, "tw_main: cannot load %s, which has the spawned function\n", code->path);
            exit(127);
        }
    }
    return (tw_function)code->offset;
}

/* A program that spawns must call this first in `main`. In a spawned thread it runs the function that
 * the thread was spawned for, and exits. In a rank it returns, as it does in a program that a spawned
 * thread has executed. */
static inline void tw_main(void) {
    tw_thread parent = tw_parent();
    void *argument;
    tw_envelope envelope;
    if (parent == TW_ANYONE || tw_call_(TW_PROGRAM_, 0, 0, 0, 0) > 0) return;
    tw_code_ code = {0, {0}};
    if (tw_port_recv(TW_START_PORT_, parent, TW_FOREVER, &code, sizeof code - 1, NULL) ||
        tw_port_recv_alloc(TW_START_PORT_, parent, TW_FOREVER, &argument, &envelope))
        abort();
    int64_t result = tw_load_(&code)(argument, envelope.len);
    unsigned char message[1 + sizeof result] = {TW_RETURNED_};
    memcpy(message + 1, &result, sizeof result);
    exit(tw_port_send(TW_JOIN_PORT_, parent, message, sizeof message) != TW_OK);
}

/* Starts a thread, with memory and statics of its own, that runs `function` on a copy of the bytes. */
static inline int tw_spawn(tw_function function, const void *argument, size_t len, tw_thread *child) {
    tw_code_ code;
    code.offset = (uintptr_t)function;
    if (!tw_each_file_(tw_name_code_, &code)) return TW_INVALID;
    /* The cluster looks for this note, since a job that spawns must recover thread by thread. */
    __asm__ volatile(".pushsection .note.tidewater, \"a\", @note; .balign 4; .long 10, 0, 2;"
                     ".asciz \"Tidewater\"; .balign 4; .popsection");
    if (len > (size_t)1 << 30) return TW_TOO_LARGE;
    int64_t id = tw_call_(TW_SPAWN_, 0, 0, 0, 0);
    if (id < 0) return (int)id;
    *child = (tw_thread)id;
    int error = tw_port_send(TW_START_PORT_, *child, &code, sizeof code.offset + strlen(code.path));
    return error ? error : tw_port_send(TW_START_PORT_, *child, argument, len);
}

/* Writes why the last spawn was refused, as a string. `capacity` must not be 0. */
static inline void tw_refusal(char *text, size_t capacity) {
    int64_t len = tw_call_(TW_REFUSAL_, (uintptr_t)text, capacity - 1, 0, 0);
    text[len < 0 ? 0 : len] = 0;
}

/* Waits for a child to end. `*result` is what it returned, or after TW_CHILD_FAILED its exit status. */
static inline int tw_join(tw_thread child, int64_t *result) {
    for (int outcome = TW_CHILD_FAILED;; outcome = TW_OK) {
        void *bytes;
        tw_envelope envelope;
        int error = tw_port_recv_alloc(TW_JOIN_PORT_, child, TW_FOREVER, &bytes, &envelope);
        if (error) return error;
        unsigned char *message = (unsigned char *)bytes, kind = message[0];
        if (kind == TW_RETURNED_) memcpy(result, message + 1, sizeof *result);
        if (kind == TW_EXITED_ && message[1]) outcome = TW_CHILD_FAILED;
        if (kind == TW_EXITED_ && outcome != TW_OK) *result = message[1];
        free(bytes);
        if (kind == TW_EXITED_) return outcome;
    }
}

#endif
