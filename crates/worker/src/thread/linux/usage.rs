//! The CPU time, the peak of memory and the transfers that `getrusage` and `wait4` report.

use super::{fail, system_time::CpuTime, timers::timeval, transfer_counts::Counts};
use crate::thread::{Outcome, Thread, ready};
use serde::{Deserialize, Serialize};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Peaks {
    own_bytes: u64,
    /// That of the largest child that it has waited for.
    children_bytes: u64,
}

impl Thread {
    pub(in crate::thread) fn note_peak(&mut self) {
        self.state.process.peak_bytes = self.state.process.peak_bytes.max(self.space.used_bytes());
    }

    /// Must come before the running process frees memory. Returns its peak, which for the first is the thread's.
    pub(super) fn note_own_peak(&mut self) -> u64 {
        if self.system.processes.running.number == 0 || !self.behaves_as(Behaviour::V3) {
            return self.state.process.peak_bytes;
        }
        let (bytes, peaks) = (self.space.snapshot_bytes(), self.own_peaks());
        peaks.own_bytes = peaks.own_bytes.max(bytes);
        peaks.own_bytes
    }

    /// As [`Self::note_own_peak`] would give it, for any process.
    pub(super) fn peak_of(&self, process: &super::processes::Member) -> u64 {
        let noted_bytes = match process.number {
            0 => self.state.process.peak_bytes,
            number => self.system.additions.peaks.get(&number).map_or(0, |it| it.own_bytes),
        };
        noted_bytes.max(self.bytes_of(process))
    }

    pub(super) fn peak_with_children(&self, process: u32) -> u64 {
        let peaks = self.system.additions.peaks.get(&process);
        peaks.map_or(0, |it| it.own_bytes.max(it.children_bytes))
    }

    pub(super) fn inherit_peak(&mut self, child: u32) {
        if let bytes @ 1.. = self.peak_with_children(child) {
            self.own_peaks().children_bytes = self.own_peaks().children_bytes.max(bytes);
        }
    }

    fn own_peaks(&mut self) -> &mut Peaks {
        self.system.additions.peaks.entry(self.system.processes.running.number).or_default()
    }

    pub(super) fn usage(&mut self, who: i32, into: u64, fx: &mut Effects) -> Outcome {
        match who {
            libc::RUSAGE_CHILDREN => {}
            libc::RUSAGE_SELF | libc::RUSAGE_THREAD => return self.getrusage(who, into, fx),
            _ => return fail(libc::EINVAL),
        }
        let process = &mut self.system.processes.running;
        let cpu_ns = ready(self.io.try_observe(process.children_cpu_ns, fx))?;
        process.children_cpu_ns = cpu_ns;
        let peaks = self.system.additions.peaks.get(&process.number);
        let counts = self.system.v4.transfer_counts.of_children(process.number);
        self.put_usage(
            into,
            self.divide_childrens_time(cpu_ns),
            peaks.map_or(0, |it| it.children_bytes),
            counts,
        )
    }

    pub(super) fn put_usage(
        &mut self,
        into: u64,
        time: CpuTime,
        peak_bytes: u64,
        counts: Counts,
    ) -> Outcome {
        let mut usage = [0; size_of::<libc::rusage>() / 8];
        usage[..4].copy_from_slice([time.user_ns, time.system_ns].map(timeval).as_flattened());
        usage[4] = peak_bytes >> 10;
        usage[11..13].copy_from_slice(&counts.sectors());
        self.space.put_words(into, &usage)?;
        Ok(0)
    }
}
