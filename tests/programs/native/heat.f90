! heat ROUNDS: diffuses heat over a plate, with the runtime library's random numbers, allocatable
! arrays and formatted output in play.
program heat
  implicit none
  integer, parameter :: n = 160
  real(8), allocatable :: plate(:, :), noise(:, :)
  integer, allocatable :: seed(:)
  character(32) :: text
  integer :: rank, rounds, round, step, length

  call get_command_argument(1, text)
  read (text, *) rounds
  call get_environment_variable("TIDEWATER_RANK", text)
  read (text, *) rank
  call random_seed(size=length)
  seed = [(rank + 37*step, step=1, length)]
  call random_seed(put=seed)

  allocate (plate(n, n), source=0d0)
  do round = 1, rounds
    allocate (noise(n, n))
    call random_number(noise)
    plate = plate/2 + noise
    deallocate (noise)
    do step = 1, 40
      plate(2:n - 1, 2:n - 1) = (plate(:n - 2, 2:n - 1) + plate(3:, 2:n - 1) &
                                 + plate(2:n - 1, :n - 2) + plate(2:n - 1, 3:))/4
    end do
    write (*, '(i6, 2es26.17)') round, sum(plate), plate(n/2, n/2)
  end do
end program heat
