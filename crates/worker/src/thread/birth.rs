//! Starts a thread. A static program is loaded at once. One that has an image is executed as the
//! thread's first step, since that may have to wait for memory.

use super::{Budget, Next, Program, State, Thread, linux, start, start::Start};
use crate::cpu::Registers;
use crate::program::OWN_PROCESS_BYTES;
use crate::space::{Backing, Space};
use std::{collections::BTreeSet, io};
use tidewater_model::Extent;
use tidewater_protocol::thread_io::ThreadIo;

impl Thread {
    pub fn birth(
        program: &'static Program,
        backing: Backing,
        extents: Vec<Extent>,
        mut io: ThreadIo,
    ) -> io::Result<Self> {
        let home = *extents.first().ok_or_else(|| io::Error::other("it has no extent"))?;
        let (job, image) = (&program.job, &program.files.image);
        let start = Start::of_job(program, io.me());
        let random = start::random_for_layout(job, io.me().0);
        let mut space = Space::new(&program.files, backing, home, start.stack_bytes(), random)?;
        if job.spec.has_fixed_programs() {
            space.add_overhead(OWN_PROCESS_BYTES as i64);
        }

        let base = space.image_base();
        let mut process = linux::Process::new(job, io.me(), base + image.end);
        let (registers, next) = if program.files.inputs.image.is_some() {
            (Registers::at_entry(0, base), Next::Execute)
        } else {
            space.load_data()?;
            let stack_pointer = start.write(
                &mut space,
                base - start::padding_bytes(job),
                &mut process,
                (image, base),
                0,
            );
            (Registers::at_entry(base + image.entry, stack_pointer), Next::Resume)
        };
        io.set_size(job.bare_bytes());
        let state = State {
            registers,
            next,
            budget: Budget::new(job.bare_bytes()),
            process,
            notices: Vec::new(),
            noticed: BTreeSet::new(),
        };
        let mut thread = Self::assemble(program, io, space, state, extents);
        thread.enter_view();
        if program.files.may_read_counter {
            thread.watch_counter();
        }
        if program.files.inputs.image.is_none() {
            thread.begin_prelude();
        }
        Ok(thread)
    }
}
