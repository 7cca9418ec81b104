! plate STEPS: heat on a plate that is cut into a grid of ranks, with halos as derived datatypes.
! It prints the hottest cell and a checksum of every bit, whatever the order of reductions.

subroutine add_modulo(left, right, count, datatype)
  implicit none
  integer :: count, datatype
  integer(8) :: left(count), right(count)
  right = modulo(left + right, 1000000007_8)
end subroutine

subroutine hottest(value, rank, grid)
  implicit none
  include 'mpif.h'
  real(8) :: value(2)
  integer :: rank, grid, error
  value(2) = rank
  call MPI_Allreduce(MPI_IN_PLACE, value, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, grid, error)
end subroutine

program plate
  use mpi
  implicit none
  integer, parameter :: n = 96
  real(8), asynchronous :: heat(0:n + 1, 0:n + 1)
  real(8) :: peak(2)
  integer(8) :: mine, total
  integer :: error, size, rank, grid, row, add, steps, step, i, j, which, seen
  integer :: dims(2) = 0, up, down, west, east, requests(4), status(MPI_STATUS_SIZE)
  character(16) :: argument
  external add_modulo

  call MPI_Init(error)
  call MPI_Comm_size(MPI_COMM_WORLD, size, error)
  call MPI_Dims_create(size, 2, dims, error)
  call MPI_Cart_create(MPI_COMM_WORLD, 2, dims, [.true., .false.], .false., grid, error)
  call MPI_Comm_rank(grid, rank, error)
  call MPI_Cart_shift(grid, 0, 1, up, down, error)
  call MPI_Cart_shift(grid, 1, 1, west, east, error)
  call MPI_Type_vector(n, 1, n + 2, MPI_DOUBLE_PRECISION, row, error)
  call MPI_Type_commit(row, error)
  call MPI_Op_create(add_modulo, .true., add, error)
  call get_command_argument(1, argument)
  read (argument, *) steps
  heat = 0
  !$omp parallel do num_threads(3)
  do j = 1, n
    heat(1:n, j) = [(modulo(i*37 + j*j + rank*101, 256), i=1, n)]
  end do

  do step = 1, steps
    call MPI_Irecv(heat(0, 1), 1, row, up, 1, grid, requests(1), error)
    call MPI_Irecv(heat(n + 1, 1), 1, row, down, 2, grid, requests(2), error)
    call MPI_Isend(heat(n, 1), 1, row, down, 1, grid, requests(3), error)
    call MPI_Isend(heat(1, 1), 1, row, up, 2, grid, requests(4), error)
    call MPI_Sendrecv(heat(1, n), n, MPI_REAL8, east, 3, heat(1, 0), n, MPI_REAL8, west, 3, grid, status, error)
    if (status(MPI_SOURCE) /= west) call MPI_Abort(grid, 2, error)
    call MPI_Sendrecv(heat(1, 1), n, MPI_REAL8, west, 4, heat(1, n + 1), n, MPI_REAL8, east, 4, grid, &
                      MPI_STATUS_IGNORE, error)
    if (modulo(step, 10) == 0) then
      seen = 0
      do i = 1, 4
        call MPI_Waitany(4, requests, which, status, error)
        seen = seen + which
      end do
      if (seen /= 1 + 2 + 3 + 4) call MPI_Abort(grid, 3, error)
    end if
    call MPI_Waitall(4, requests, MPI_STATUSES_IGNORE, error)
    heat(1:n, 1:n) = ((heat(0:n - 1, 1:n) + heat(2:n + 1, 1:n)) + (heat(1:n, 0:n - 1) + heat(1:n, 2:n + 1)))/4
    if (modulo(step, 10) /= 0) cycle
    peak(1) = maxval(heat(1:n, 1:n))
    call hottest(peak, rank, grid)
    mine = sum(modulo(transfer(heat(1:n, 1:n), [0_8]), 1000000007_8))
    call MPI_Reduce(mine, total, 1, MPI_INTEGER8, add, 0, grid, error)
    if (rank == 0) print '(i0, es24.16, f4.0, 1x, i0)', step, peak, total
    flush (6)
  end do
  call MPI_Finalize(error)
end program
