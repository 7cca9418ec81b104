// farm TASKS: rank 0 deals out tasks to whoever answers first, and the others poll for them.
//
// Every message carries all that its sender has seen: the order of arrivals, how many polls failed,
// and the clock. Both ends keep a digest of each stream, and compare them at the end, so a replay
// that took anything back is caught. What it prints is the same in every run.

#include <mpi.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <iostream>
#include <stdexcept>
#include <string>
#include <vector>

using Message = std::array<uint64_t, 2>;
enum Tag { TASK, STOP };

static uint64_t seen;
static std::vector<uint64_t> streams;

static uint64_t mix(uint64_t digest, uint64_t value) { return (digest ^ value) * 0x9e3779b97f4a7c15 + 1; }

static void send(uint64_t value, int to, Tag tag) {
    Message message{value, seen = mix(seen, MPI_Wtime() * 1e9)};
    streams[to] = mix(streams[to], message[1]);
    MPI_Send(message.data(), 2, MPI_UINT64_T, to, tag, MPI_COMM_WORLD);
}

static uint64_t receive(int way, MPI_Status &status) {
    Message message;
    MPI_Request request;
    int ready = 0;
    if (way == 0) MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    for (; way == 1 && !ready; seen++) MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &ready, &status);
    int source = way < 2 ? status.MPI_SOURCE : MPI_ANY_SOURCE;
    MPI_Irecv(message.data(), 2, MPI_UINT64_T, source, MPI_ANY_TAG, MPI_COMM_WORLD, &request);
    if (way != 2) MPI_Wait(&request, &status);
    for (; way == 2 && !ready; seen++) MPI_Test(&request, &ready, &status);
    streams[status.MPI_SOURCE] = mix(streams[status.MPI_SOURCE], message[1]);
    seen = mix(seen, message[1]);
    return message[0];
}

int main(int argc, char **argv) {
    int rank, size;
    MPI_Status status;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    streams.resize(size);
    uint64_t tasks = std::stoull(argv[1]), dealt = 0, total = 0;
    if (rank == 0) {
        for (int worker = 1; worker < size; worker++) send(dealt++, worker, TASK);
        for (uint64_t done = 1; done <= tasks; done++) {
            total += receive(done % 4, status);
            send(dealt, status.MPI_SOURCE, dealt < tasks ? TASK : STOP);
            dealt++;
            if (done % 10 != 0) continue;
            std::cout << done << " done" << std::endl;
            // Without a pause the job is over in 30 ms, before a test can strike it.
            usleep(10'000);
        }
    }
    for (int way = 0; rank > 0; way++) {
        uint64_t task = receive(way % 4, status);
        if (status.MPI_TAG == STOP) break;
        send(mix(task, 7), 0, TASK);
    }
    uint64_t theirs;
    MPI_Scatter(streams.data(), 1, MPI_UINT64_T, &theirs, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD);
    if (theirs != streams[0]) throw std::logic_error("the two ends saw different messages");
    if (rank == 0) std::cout << "total " << total << std::endl;
    return MPI_Finalize();
}
