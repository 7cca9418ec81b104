//! The client's TCP connections.
//!
//! A proxy may close a connection and leave what was sent unread. The library's own transport then stays in its write until
//! that times out, two minutes later. This one notices at once, so a cut upload goes on without a pause.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;
use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport,
};

#[derive(Debug)]
pub struct Dialler {
    /// It is shared among the host's addresses.
    pub timeout: Duration,
}

#[derive(Debug)]
pub struct Connection {
    /// It never blocks.
    stream: TcpStream,
    buffers: LazyBuffers,
}

impl Connector for Dialler {
    type Out = Connection;

    fn connect(&self, to: &ConnectionDetails, _: Option<()>) -> Result<Option<Connection>, Error> {
        let mut failure = Error::HostNotFound;
        for address in &to.addrs {
            match TcpStream::connect_timeout(address, self.timeout / to.addrs.len() as u32) {
                Ok(stream) => {
                    stream.set_nodelay(true)?;
                    probe_when_idle(&stream)?;
                    stream.set_nonblocking(true)?;
                    let sizes = (to.config.input_buffer_size(), to.config.output_buffer_size());
                    return Ok(Some(Connection {
                        stream,
                        buffers: LazyBuffers::new(sizes.0, sizes.1),
                    }));
                }
                Err(error) if error.kind() == ErrorKind::TimedOut => {
                    failure = Error::Timeout(ureq::Timeout::Connect)
                }
                Err(error) => failure = error.into(),
            }
        }
        Err(failure)
    }
}

/// A reader sends nothing, so without probes it would not learn that the other end has lost the connection.
fn probe_when_idle(stream: &TcpStream) -> io::Result<()> {
    const GAP: Duration = Duration::from_secs(3);
    sockopt::set_tcp_keepidle(stream, GAP)?;
    sockopt::set_tcp_keepintvl(stream, GAP)?;
    Ok(sockopt::set_socket_keepalive(stream, true)?)
}

impl Connection {
    /// Repeats `call` until it would not block. It fails if the other end closes meanwhile.
    fn when_ready(
        stream: &TcpStream,
        wanted: PollFlags,
        timeout: NextTimeout,
        mut call: impl FnMut(&TcpStream) -> io::Result<usize>,
    ) -> Result<usize, Error> {
        let patience = timeout.not_zero().and_then(|it| Timespec::try_from(*it).ok());
        let mut is_closed = false;
        loop {
            match call(stream) {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error.into()),
                Err(_) if is_closed => {
                    return Err(io::Error::from(ErrorKind::ConnectionAborted).into());
                }
                Err(_) => {}
                Ok(len) => return Ok(len),
            }
            let mut watched = [PollFd::new(stream, wanted | PollFlags::RDHUP)];
            if rustix::io::retry_on_intr(|| poll(&mut watched, patience.as_ref()))
                .map_err(io::Error::from)?
                == 0
            {
                return Err(Error::Timeout(timeout.reason));
            }
            is_closed = watched[0].revents().contains(PollFlags::RDHUP);
        }
    }
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        let mut rest = &self.buffers.output()[..amount];
        while !rest.is_empty() {
            let len =
                Self::when_ready(&self.stream, PollFlags::OUT, timeout.for_write(), |mut it| {
                    it.write(rest)
                })?;
            rest = &rest[len..];
        }
        Ok(())
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let input = self.buffers.input_append_buf();
        let len = Self::when_ready(&self.stream, PollFlags::IN, timeout.for_read(), |mut it| {
            it.read(input)
        })?;
        self.buffers.input_appended(len);
        Ok(len > 0)
    }

    /// An idle connection has nothing to read.
    fn is_open(&mut self) -> bool {
        self.stream.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }
}

#[test]
fn a_write_ends_when_the_other_end_closes_and_reads_no_more() {
    use ureq::unversioned::transport::time;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    stream.set_nonblocking(true).unwrap();
    let (other, _) = listener.accept().unwrap();
    other.shutdown(std::net::Shutdown::Write).unwrap();
    let mut connection = Connection { stream, buffers: LazyBuffers::new(1 << 20, 1 << 20) };
    let timeout =
        NextTimeout { per_write: Some(time::Duration::from_secs(20)), ..NextTimeout::default() };

    let error = std::iter::repeat_with(|| connection.transmit_output(1 << 20, timeout))
        .find_map(Result::err);

    assert!(matches!(error, Some(Error::Io(_))), "{error:?}");
}
