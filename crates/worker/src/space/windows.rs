//! A *window* is a region that shows part of a library, straight from the worker's cache of checked blocks.
//! So code is shared by the worker's threads, and is neither charged, saved nor moved.
//!
//! Invariant: no window is ever writable, since the node's scans pass over it. One that a thread wants
//! to write first becomes a copy, in memory that is tracked like any other.

use super::{Access, Layout, Space};
use serde::{Deserialize, Serialize};
use std::{io, ops::Range, slice};

/// Every readable window has this, so that a library's code and constants are one mapping.
const PROTECTION: i32 = libc::PROT_READ | libc::PROT_EXEC;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Window {
    pub range: Range<u64>,
    /// Where its first byte lies among the job's inputs.
    source: u64,
}

impl Window {
    fn of((range, access): (Range<u64>, Access)) -> Option<Self> {
        Some(Self { source: range.start.wrapping_sub(access.window?.get()), range })
    }

    /// Where the byte at `address` lies among the job's inputs. `windows` must be in order.
    pub fn source_of(windows: &[Self], address: u64) -> Option<u64> {
        let window = windows.get(windows.partition_point(|it| it.range.end <= address))?;
        Some(window.source + address.checked_sub(window.range.start)?)
    }
}

impl Access {
    /// What a window gets when it is asked to have this.
    pub(super) fn for_window(self) -> Self {
        assert!(!self.charged, "a writable window would escape checkpoints");
        let protection = if self.protection == 0 { 0 } else { PROTECTION };
        Self { protection, lasting: true, ..self }
    }
}

impl Layout {
    /// Puts back what a record holds beside the layout.
    pub fn restore_windows(&mut self, windows: Vec<Window>) {
        for Window { range, source } in windows {
            self.regions.amend(range.start, |it| {
                it.window = range.start.wrapping_sub(source).try_into().ok()
            });
        }
    }
}

impl Space {
    /// In order of address.
    pub fn windows(&self) -> &[Window] {
        self.windows.as_deref().unwrap_or_default()
    }

    /// Shows the code from `source` on at `range`, in place of whatever is mapped there.
    pub fn map_window(&mut self, range: Range<u64>, source: u64, access: Access) -> io::Result<()> {
        let window = range.start.wrapping_sub(source).try_into().ok();
        let access = Access { window, family: self.layout.families.current, ..access.for_window() };
        // A loader maps a whole library, and then each segment again.
        if range.is_empty() || self.layout.access(range.clone()) == Some(access) {
            return Ok(());
        }
        self.unmap(range.clone())?;
        self.backing.occupy(range.clone())?;
        self.layout.take_addresses(range.clone());
        self.layout.regions.insert(range.clone(), access);
        self.list_windows();
        let len = range.end - range.start;
        self.files.prepare_code(source..source + len)?;
        // The node may still be copying pages that were here. If it read the mapping before that was
        // registered, the kernel would put zeros into the cache. So it is made elsewhere, and moved in.
        let staged = self.files.cache().stage_code(source, len)?;
        // SAFETY: nothing else knows of the staged mapping.
        unsafe { self.backing.adopt(staged, range.clone()) }?;
        if access.protection == 0 { self.backing.protect(range, 0) } else { Ok(()) }
    }

    /// Makes the kernel's mapping for a thread that is landing.
    pub(super) fn reopen_window(&mut self, range: Range<u64>, access: Access) -> io::Result<()> {
        let Window { range, source } = Window::of((range, access)).expect("it is a window");
        self.files.prepare_code(source..source + (range.end - range.start))?;
        self.files.map_code(range.clone(), source, |file, offset| {
            self.backing.map_code(range.clone(), file, offset)
        })?;
        if access.protection == 0 { self.backing.protect(range, 0) } else { Ok(()) }
    }

    /// Puts plain zeros in place of a window that the layout no longer has.
    pub(super) fn close_window(&mut self, range: Range<u64>) -> io::Result<()> {
        self.list_windows();
        self.backing.map_afresh(range.clone(), Access::PLAIN.protection)?;
        if self.missing.is_faulting { self.backing.fault_on_absent(range) } else { Ok(()) }
    }

    /// Turns the windows in `range` into the thread's own writable memory.
    pub(super) fn copy_windows(&mut self, range: Range<u64>) -> io::Result<()> {
        let windows = Vec::from_iter(self.layout.regions.within(range).filter_map(Window::of));
        for Window { range, source } in windows {
            // It holds zeros for a moment.
            self.cpus.stop(|it| it.family == self.layout.families.current);
            let (inputs, len) = (&self.files.inputs, range.end - range.start);
            self.unmap(range.clone())?;
            self.map(range.clone(), Access { lasting: true, ..Access::PLAIN })?;
            let len = inputs.bytes_from(source).min(len);
            // SAFETY: a window's source lies in an input, which is mapped for good.
            let source = unsafe { slice::from_raw_parts(source as *const u8, len as usize) };
            let target = self.bytes_mut(range.start, len).expect("it was mapped just now");
            inputs.copy_or_die(source, target);
        }
        Ok(())
    }

    /// Must follow every change to a window's region.
    pub(super) fn list_windows(&mut self) {
        let all = Vec::from_iter(self.layout.regions.within(0..u64::MAX).filter_map(Window::of));
        self.windows = (!all.is_empty()).then(|| all.into());
    }
}
