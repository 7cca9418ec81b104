/* MPI_Cancel, as an archive member of its own, for the same reason as synchronous.c.
 *
 * Only its receiver can cancel a synchronous send, so in a program that links both, every rank must
 * always listen to every sender. */

void tidewater_mpi_expect_cancels(void);
int tidewater_mpi_cancel(int *);
void tidewater_mpi_cancel_(int *, int *);

__attribute__((constructor)) static void announce(void) { tidewater_mpi_expect_cancels(); }

int MPI_Cancel(int *request) { return tidewater_mpi_cancel(request); }

void mpi_cancel_(int *request, int *error) { tidewater_mpi_cancel_(request, error); }
