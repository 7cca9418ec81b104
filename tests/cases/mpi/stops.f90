! Gives up in mid-run with STOP and a message, whose status is 0. With an argument it uses STOP 1.
program stops
  use mpi
  implicit none
  integer :: error, rank
  call mpi_init(error)
  call mpi_comm_rank(MPI_COMM_WORLD, rank, error)
  if (rank == 0) then
    open(10, file='result.txt')
    write(10, '(a)') 'step 1 of 100'
  end if
  call mpi_barrier(MPI_COMM_WORLD, error)
  if (command_argument_count() > 0) stop 1
  stop 'the solver diverged'
end program
