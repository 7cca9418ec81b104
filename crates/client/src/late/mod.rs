//! Sends an attached job its [late files](tidewater_model::late).
//!
//! Invariant: the cluster is not trusted. Whatever it asks for, a file leaves only if the [`Policy`] allows that, and only
//! as it was when the job was submitted.

mod needs;

pub use needs::Needs;

use crate::http::escape;
use crate::sharing::{Policy, Refusal};
use crate::{
    Client, Error,
    upload::{Contents, ReaderAt},
};
use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, Weak, mpsc};
use std::{thread, time::Duration};
use tidewater_model::api::{Answer, Supply};
use tidewater_model::late::Want;
use tidewater_model::{Digest, JobId};

/// How many files are sent at once.
const SENDERS: usize = 8;
/// Sending so little costs less than asking whether the cluster has it.
const SMALL_BYTES: u64 = 64 << 10;
/// Programs look for settings in all sorts of places, and must be told whether they are there. But no job may map the whole disk.
const MOST_OUTSIDE_LISTINGS: usize = 100;
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);

/// The user's files as they were when the job was submitted.
pub trait Source: Send + 'static {
    /// The contents of a [`Want::Listing`]. It fails if the folder is gone, or is not in the job's view.
    fn list(&mut self, folder: &Path) -> io::Result<Vec<u8>>;
    /// The contents of a [`Want::Name`].
    fn name(&mut self, path: &Path) -> io::Result<Vec<u8>>;
    /// Whether the job's view has this file, just as it is `now`.
    fn is_unchanged(&self, file: &Path, now: &Metadata) -> bool;
    /// The job is about to get these bytes for it.
    fn note_sent(&self, file: &Path, digest: Digest);
}

/// The job is served until it ends, or this is dropped.
pub struct Serving(Arc<Server>);

struct Server {
    client: Client,
    job: JobId,
    policy: Policy,
    source: Mutex<Box<dyn Source>>,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    under_way: BTreeSet<Want>,
    granted: BTreeSet<Want>,
    outside_listings: BTreeSet<Want>,
}

impl Client {
    /// Answers the wants of a job that was submitted as `attached`, on threads of its own.
    pub fn serve_late(&self, job: JobId, policy: Policy, source: impl Source) -> Serving {
        let (client, source) = (self.clone(), Mutex::new(Box::new(source) as _));
        let server = Arc::new(Server { client, job, policy, source, ledger: Mutex::default() });
        let (client, weak) = (self.clone(), Arc::downgrade(&server));
        thread::spawn(move || keep_polling(&client, job, &weak));
        Serving(server)
    }
}

impl Serving {
    /// All that the job has been sent since it was submitted.
    pub fn granted(&self) -> BTreeSet<Want> {
        lock(&self.0.ledger).granted.clone()
    }
}

/// A poll is always open, however long a file takes, since that shows the leader that this client lives.
fn keep_polling(client: &Client, job: JobId, server: &Weak<Server>) {
    let (queue, queued) = mpsc::channel::<(Arc<Server>, Want)>();
    let (queued, mut senders, mut seen) = (Arc::new(Mutex::new(queued)), 0, None);
    loop {
        let polled = client.wants(job, seen);
        let Some(server) = server.upgrade() else { return };
        let wants = match polled {
            Ok(wants) if wants.has_ended => return,
            Ok(wants) => wants,
            Err(Error::Refused { .. }) => return,
            Err(_) => {
                thread::sleep(PAUSE_AFTER_ERROR);
                continue;
            }
        };
        seen = Some(wants.serial);
        let under_way = &mut lock(&server.ledger).under_way;
        for want in wants.wants.into_iter().filter(|it| under_way.insert(it.clone())) {
            _ = queue.send((server.clone(), want));
        }
        while senders < SENDERS.min(under_way.len()) {
            let queued = queued.clone();
            let next = move || lock(&queued).recv().ok();
            thread::spawn(|| {
                std::iter::from_fn(next).for_each(|(server, want)| server.answer(want))
            });
            senders += 1;
        }
    }
}

impl Server {
    /// If the cluster cannot be reached, a later poll brings the want again.
    fn answer(&self, want: Want) {
        let sent = self.send(&want).or_else(|unsent| match (unsent, &want) {
            // No job asks for an empty file, so this tells it of the change. It can still append to the file.
            (Unsent::Refused(Refusal::Changed), Want::File(path)) => {
                self.bind(&want, &Contents::read(path.as_ref(), |_| Ok(io::empty()))?, false)
            }
            (unsent, _) => Err(unsent),
        });
        let refusal = match sent {
            Ok(()) | Err(Unsent::Failed(Error::Unreachable { .. })) => None,
            Err(Unsent::Refused(why @ Refusal::Unreadable(_))) => Some(why.to_string()),
            Err(Unsent::Refused(why)) => Some(format!("{why}; {}", want.remedy())),
            Err(Unsent::Failed(error)) => Some(error.to_string()),
        };
        if let Some(why) = refusal {
            _ = self
                .client
                .supply(self.job, &Supply { want: want.clone(), answer: Answer::Refused(why) });
        }
        lock(&self.ledger).under_way.remove(&want);
    }

    fn send(&self, want: &Want) -> Result<(), Unsent> {
        let path = Path::new(want.path());
        if let Want::Listing(_) | Want::Name(_) = want {
            self.check_listing(want)?;
            let listing = match want {
                Want::Name(_) => lock(&self.source).name(path),
                _ => lock(&self.source).list(path),
            };
            let listing = listing.map_err(Refusal::from)?;
            return self.bind(
                want,
                &Contents::read(path, |at| Ok(&listing[at as usize..]))?,
                false,
            );
        }
        let file = self.policy.open(path)?;
        let check = || {
            let is_unchanged = lock(&self.source).is_unchanged(path, &file.metadata()?);
            is_unchanged.then_some(()).ok_or(Refusal::Changed)
        };
        check()?;
        let (contents, is_code) =
            (Contents::read(path, |at| Ok(ReaderAt(&file, at)))?, is_code(&file));
        // It was not written while it was hashed, and the cluster takes only bytes that have that hash.
        check()?;
        lock(&self.source).note_sent(path, contents.digest);
        self.bind(want, &contents, is_code)
            .or_else(|error| check().map_err(Unsent::from).and(Err(error)))
    }

    fn check_listing(&self, want: &Want) -> Result<(), Refusal> {
        let Err(refusal) = self.policy.check_path(want.path().as_ref()) else { return Ok(()) };
        let outside = &mut lock(&self.ledger).outside_listings;
        if refusal != Refusal::Key && outside.len() < MOST_OUTSIDE_LISTINGS {
            outside.insert(want.clone());
        }
        outside.contains(want).then_some(()).ok_or(refusal)
    }

    fn bind<R: Read>(
        &self,
        want: &Want,
        contents: &Contents<impl Fn(u64) -> io::Result<R>>,
        is_code: bool,
    ) -> Result<(), Unsent> {
        // The job may end as soon as it has the file.
        lock(&self.ledger).granted.insert(want.clone());
        if contents.bytes <= SMALL_BYTES {
            let kind = match want {
                Want::Listing(_) => "listing",
                Want::Name(_) => "name",
                _ => "file",
            };
            let (job, digest, path) = (self.job, contents.digest, escape(want.path()));
            let route = format!("jobs/{job}/wants/{digest}?{kind}={path}&is_code={is_code}");
            return Ok(self.client.put_whole(&route, contents, &mut |_| ())?);
        }
        let answer = Answer::Sent { digest: contents.digest, is_code };
        let supply = Supply { want: want.clone(), answer };
        match self.client.supply(self.job, &supply) {
            Err(error) if error.is_not_found() => {
                self.client.send_contents(contents, &mut |_| ())?
            }
            outcome => return Ok(outcome?),
        }
        Ok(self.client.supply(self.job, &supply)?)
    }
}

#[derive(Debug, thiserror::Error)]
enum Unsent {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Failed(#[from] Error),
}

fn is_code(file: &File) -> bool {
    let mut magic = [0; 4];
    file.read_exact_at(&mut magic, 0).is_ok() && magic == object::elf::ELFMAG
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no sender panics")
}
