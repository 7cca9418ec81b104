//! Keeps each running process's [guards](crate::space::Guards) in force, whichever process has the seat.
//!
//! Processes that run at once have addresses of their own, but for the blocks of files that several have mapped. So the
//! kernel's mappings get the guards of them all. Where one forbids what another may do, the two take turns.

use crate::space::Guards;
use crate::thread::Thread;
use std::time::Duration;

/// Fibres have taken turns for this long before the user is told.
const NOTICED_TIME: Duration = Duration::from_secs(1);

impl Thread {
    /// Must come before that address space is entered, and before it runs.
    pub(super) fn keep_guards_beside(&mut self, address_space: u64) {
        let (all, own) = (&mut self.parallel.guards, self.space.guards());
        let running = self.system.address_spaces.running.id;
        all.retain(|&id, _| {
            id != running && self.space.cpus.running().any(|it| it.address_space == id)
        });
        if !own.is_empty() && self.space.cpus.running().any(|it| it.address_space == running) {
            all.insert(running, own.clone());
        }
        let mut beside = Guards::default();
        all.iter().filter(|(id, _)| **id != address_space).for_each(|(_, it)| beside.add(it));
        self.space.set_guards_beside(beside);
    }

    /// The running process is about to run.
    pub(super) fn arrange_guards(&mut self) {
        let address_space = self.system.address_spaces.running.id;
        self.keep_guards_beside(address_space);
        self.parallel.must_run_alone |= self.has_hidden_views() || self.space.is_hidden_by_others();
        if self.parallel.must_run_alone {
            self.space.cpus.stop_all();
            self.keep_guards_beside(address_space);
        }
    }

    /// A process runs only while none of its views is stale.
    pub(super) fn stop_fibres_with_stale_views(&mut self) {
        let views = &self.system.additions.private_views;
        self.space.cpus.stop(|it| !views.stale_in(it.address_space).is_empty());
    }

    /// They stay stale, so they are read again before their process next runs.
    pub(super) fn stop_hiding_views(&mut self) {
        if self.has_hidden_views() {
            self.system.v4.hidden_views.pages = Default::default();
            // No fibre runs beside a mirror while a page is missing.
            let _ = self.write_back_mirrors();
            self.update_guards();
        }
    }

    pub(super) fn note_time_alone(&mut self, time: Duration) {
        self.parallel.fairness.time_alone += time;
        if self.parallel.fairness.time_alone >= NOTICED_TIME {
            self.notice("guards", || {
                "it has mapped the same part of a file that it wrote in two ways, so its OS threads \
                 take turns; use MAP_SHARED and one protection for all such mappings"
                    .into()
            });
        }
    }
}
