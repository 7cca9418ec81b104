//! Stops a thread that needs a [late file](crate::late_files) which its worker lacks.

use super::{fail, tree::Node};
use crate::late_files::{Pending, place_of};
use crate::space::Window;
use crate::thread::{Outcome, Stop, Thread};
use tidewater_model::LATE_SPACE;
use tidewater_model::late::{LONGEST_PATH_BYTES, LateFile, LateKey, Want};

impl Thread {
    /// Returns its place among the inputs. If it cannot be had, the leader fails the job.
    pub(super) fn await_late(&mut self, want: &Want) -> Outcome<usize> {
        if want.path().len() > LONGEST_PATH_BYTES {
            return fail(libc::ENAMETOOLONG);
        }
        let file = self.await_key(&LateKey::Want(want.clone()))?;
        file.map(place_of).ok_or(Stop::Errno(libc::EIO))
    }

    /// Stops a call until the file can be read at once, if it is a late one.
    pub(super) fn require_late(&mut self, node: &Node) -> Outcome<()> {
        let &Node::Input(nth) = node else { return Ok(()) };
        self.program.files.inputs.late_address(nth).map_or(Ok(()), |it| self.require_late_at(it))
    }

    /// The same for the file that lies at `address`, or that a window shows there.
    pub(in crate::thread) fn require_late_at(&mut self, address: u64) -> Outcome<()> {
        let address = Window::source_of(self.space.windows(), address).unwrap_or(address);
        if !LATE_SPACE.contains(&address) {
            return Ok(());
        }
        self.await_key(&LateKey::Address(address)).map(drop)
    }

    fn await_key(&mut self, key: &LateKey) -> Outcome<Option<&'static LateFile>> {
        let Some(files) = self.program.files.inputs.late_files() else { return Ok(None) };
        let waiter = Some(self.io.me());
        let found = files
            .find(key, waiter)
            .and_then(|found| found.map(|file| files.open(file, waiter).map(|_| file)).transpose());
        // A read of a remote input keeps how far it has got there.
        self.remote_wait =
            self.remote_wait.filter(|&done| done > 0).or(found.is_err().then_some(0));
        found.map_err(|Pending| Stop::Blocked)
    }
}
