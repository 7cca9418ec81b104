/* Synchronous sends, as an archive member of their own.
 *
 * Such a send waits for its receiver, so a rank with a posted receive must then listen to every
 * sender, and that is logged. All ranks run one executable, so the linker knows whether any can
 * make one: only then is this member linked, and only then does its constructor run. */

void tidewater_mpi_expect_synchronous_sends(void);
int tidewater_mpi_issend(const void *, int, int, int, int, int, int *);
void tidewater_mpi_issend_(void *, int *, int *, int *, int *, int *, int *, int *);
int tidewater_mpi_ssend_init(const void *, int, int, int, int, int, int *);
void tidewater_mpi_ssend_init_(void *, int *, int *, int *, int *, int *, int *, int *);
int MPI_Wait(int *, void *);

__attribute__((constructor)) static void announce(void) { tidewater_mpi_expect_synchronous_sends(); }

int MPI_Issend(const void *buf, int count, int type, int dest, int tag, int comm, int *request) {
    return tidewater_mpi_issend(buf, count, type, dest, tag, comm, request);
}

int MPI_Ssend(const void *buf, int count, int type, int dest, int tag, int comm) {
    int request;
    tidewater_mpi_issend(buf, count, type, dest, tag, comm, &request);
    return MPI_Wait(&request, 0);
}

int MPI_Ssend_init(const void *buf, int count, int type, int dest, int tag, int comm, int *request) {
    return tidewater_mpi_ssend_init(buf, count, type, dest, tag, comm, request);
}

void mpi_ssend_init_(void *buf, int *count, int *type, int *dest, int *tag, int *comm, int *request,
                     int *error) {
    tidewater_mpi_ssend_init_(buf, count, type, dest, tag, comm, request, error);
}

void mpi_issend_(void *buf, int *count, int *type, int *dest, int *tag, int *comm, int *request,
                 int *error) {
    tidewater_mpi_issend_(buf, count, type, dest, tag, comm, request, error);
}

void mpi_ssend_(void *buf, int *count, int *type, int *dest, int *tag, int *comm, int *error) {
    int request;
    tidewater_mpi_issend_(buf, count, type, dest, tag, comm, &request, error);
    *error = MPI_Wait(&request, 0);
}
