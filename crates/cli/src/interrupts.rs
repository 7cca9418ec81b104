//! Turns an interrupt of `run` into one cancel of its job, however soon it comes.

use crate::show;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::{io, thread, time::Duration};
use tidewater_client::{Client, Error, RequestId};
use tidewater_model::{JobId, api::STATUS_CANCELLED};

/// For how long further signals are part of the first request. `timeout` signals its child, and then its group.
const ECHO_OF_SIGINT: Duration = Duration::from_millis(500);
const ECHO_OF_SIGTERM: Duration = Duration::from_secs(10);

static HAS_HAD_SIGINT: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// A shell goes on with its script after Ctrl-C, unless the command dies of that signal.
pub fn die_if_interrupted() {
    if HAS_HAD_SIGINT.load(Ordering::SeqCst) {
        _ = signal_hook::low_level::emulate_default_handler(SIGINT);
    }
}

/// Cancels a job only once, since a second cancel would not wait for its files to be safe. One Ctrl-C
/// can give two reasons, by also ending whoever reads the output.
#[derive(Clone)]
pub struct Canceller {
    client: Client,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    is_asked: bool,
    uncancelled: Option<JobId>,
    request: RequestId,
}

impl Canceller {
    /// The first interrupt cancels. The second says `parting`, and exits.
    pub fn on_interrupts(client: Client, parting: String) -> io::Result<Self> {
        signal_hook::flag::register(SIGINT, HAS_HAD_SIGINT.clone())?;
        let mut interrupts = Signals::new([SIGINT, SIGTERM])?;
        let this = Self { client, state: Arc::default() };
        let canceller = this.clone();
        thread::spawn(move || {
            let first = interrupts.forever().next();
            thread::spawn(move || {
                let cancelled = canceller.update(|state| {
                    state.is_asked = true;
                    if let Some(job) = state.uncancelled {
                        show::note(format_args!("cancelling job {job}"));
                    }
                });
                if let Err(error) = cancelled {
                    show::note(format_args!("cannot cancel the job: {error}"));
                }
            });
            thread::sleep(if first == Some(SIGINT) { ECHO_OF_SIGINT } else { ECHO_OF_SIGTERM });
            interrupts.pending().for_each(drop);
            show::note("interrupt again to leave without waiting");
            interrupts.forever().next();
            show::note(parting);
            die_if_interrupted();
            crate::exit(STATUS_CANCELLED);
        });
        Ok(this)
    }

    /// Says whether an interrupt has come already, in which case the job is now cancelled.
    pub fn watch(&self, job: JobId) -> Result<bool, Error> {
        self.update(|state| state.uncancelled = Some(job))
    }

    pub fn cancel(&self) -> Result<(), Error> {
        self.update(|state| state.is_asked = true).map(drop)
    }

    fn update(&self, change: impl FnOnce(&mut State)) -> Result<bool, Error> {
        let mut state = self.state.lock().expect("no holder panics");
        change(&mut state);
        if let Some(job) = state.uncancelled.filter(|_| state.is_asked) {
            self.client.begin_cancel_as(&state.request, job, false)?;
            state.uncancelled = None;
        }
        Ok(state.is_asked)
    }
}
