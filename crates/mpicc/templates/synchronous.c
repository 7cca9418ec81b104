/* Synchronous sends, as an archive member of their own.
 *
 * Such a send waits for its receiver, so a rank with a posted receive must then listen to every
 * sender, and that is logged. This member is linked, and its constructor runs, only in an executable
 * that can make one. MPI_Init tells the other ranks. */

void tidewater_mpi_expect_synchronous_sends(void);
int tidewater_mpi_issend(const void *, int, int, int, int, int, int *);
void tidewater_mpi_issend_(void *, int *, int *, int *, int *, int *, int *, int *);
int tidewater_mpi_ssend_init(const void *, int, int, int, int, int, int *);
void tidewater_mpi_ssend_init_(void *, int *, int *, int *, int *, int *, int *, int *);
int tidewater_mpi_ssend(const void *, int, int, int, int, int);
void tidewater_mpi_ssend_(void *, int *, int *, int *, int *, int *, int *);

__attribute__((constructor)) static void announce(void) { tidewater_mpi_expect_synchronous_sends(); }

int MPI_Issend(const void *buf, int count, int type, int dest, int tag, int comm, int *request) {
    return tidewater_mpi_issend(buf, count, type, dest, tag, comm, request);
}

int MPI_Ssend(const void *buf, int count, int type, int dest, int tag, int comm) {
    return tidewater_mpi_ssend(buf, count, type, dest, tag, comm);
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
    tidewater_mpi_ssend_(buf, count, type, dest, tag, comm, error);
}
