! MPI for Fortran programs that run on Tidewater, in fixed or free form.
! Build with `tidewater mpifort`.
@DEFINITIONS@
      integer MPI_STATUS_SIZE, MPI_SOURCE, MPI_TAG, MPI_ERROR
      parameter (MPI_STATUS_SIZE=6)
      parameter (MPI_SOURCE=1, MPI_TAG=2, MPI_ERROR=3)
      integer MPI_INTEGER_KIND, MPI_ADDRESS_KIND, MPI_OFFSET_KIND
      parameter (MPI_INTEGER_KIND=4)
      parameter (MPI_ADDRESS_KIND=8, MPI_OFFSET_KIND=8)
! The library knows these by their addresses.
      integer MPI_IN_PLACE, MPI_BOTTOM
      integer MPI_STATUS_IGNORE(6), MPI_STATUSES_IGNORE(6,1)
      common /mpi_sentinels/ MPI_IN_PLACE, MPI_BOTTOM
      common /mpi_sentinels/ MPI_STATUS_IGNORE, MPI_STATUSES_IGNORE
      real(8) MPI_WTIME, MPI_WTICK
      external MPI_WTIME, MPI_WTICK
