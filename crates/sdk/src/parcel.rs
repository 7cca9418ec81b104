//! A program's value on its way to another thread, with a list of the senders inside it.
//!
//! ```text
//! parcel   │ the value and its check │ the list │ the list's length: u64 │
//! ```
//!
//! serde may read a sender many times, as it tries an untagged enum's variants, or never, if its field is skipped.
//! So the weights travel in the list. A sender that is read takes one of its channel's, and puts it back if it is
//! dropped. Those that are left at the end go back to their receivers.

use crate::Error;
use crate::channel::{Parts, claim, give_back};
use crate::encode::{decode, decode_checked, encode, encode_checked};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::RefCell;
use std::mem::{self, ManuallyDrop};

/// What an OS thread is doing with a parcel.
enum Stage {
    Idle,
    /// The senders so far, and whether each is lent.
    Packing(Vec<(Parts, bool)>),
    /// The weights that no sender has.
    Unpacking(Vec<Parts>),
    /// Copies of a value are read, and their senders weigh nothing.
    Probing,
}

thread_local! {
    /// It has no destructor, so that the destructors of a program's own thread-locals can still send and spawn.
    static STAGE: ManuallyDrop<RefCell<Stage>> = const { ManuallyDrop::new(RefCell::new(Stage::Idle)) };
}

fn with_stage<T>(act: impl FnOnce(&mut Stage) -> T) -> T {
    STAGE.with(|stage| act(&mut stage.borrow_mut()))
}

/// Brings the earlier stage back, even if a `Serialize` or a `Deserialize` panics.
struct Scope(Stage);

impl Scope {
    fn enter(stage: Stage) -> Self {
        Self(with_stage(|earlier| mem::replace(earlier, stage)))
    }
}

impl Drop for Scope {
    fn drop(&mut self) {
        with_stage(|stage| mem::swap(stage, &mut self.0));
        if let Stage::Unpacking(spare) = &self.0 {
            spare.iter().copied().for_each(give_back);
        }
    }
}

/// Appends the value to `bytes`.
pub fn pack<T: Serialize>(value: &T, bytes: Vec<u8>) -> Result<Vec<u8>, Error> {
    let _scope = Scope::enter(Stage::Packing(Vec::new()));
    let bytes = encode_checked(value, bytes)?;
    let list_at = bytes.len();
    let mut bytes = with_stage(|stage| match stage {
        Stage::Packing(senders) => encode(senders, bytes),
        _ => unreachable!("every inner scope has ended"),
    })?;
    bytes.extend((bytes.len() - list_at).to_le_bytes());
    Ok(bytes)
}

pub fn unpack<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let halves = bytes.split_last_chunk().and_then(|(rest, &list_len)| {
        Some(rest.split_at(rest.len().checked_sub(usize::from_le_bytes(list_len))?))
    });
    let (value, list) = halves.ok_or_else(|| Error::Encoding("the message is no value".into()))?;
    let senders: Vec<(Parts, bool)> = decode(list)?;
    senders.iter().filter(|(_, is_lent)| *is_lent).for_each(|&(parts, _)| claim(parts));
    // They are read in order, and taken from the end.
    let _scope =
        Scope::enter(Stage::Unpacking(senders.iter().rev().map(|&(parts, _)| parts).collect()));
    decode_checked(value)
}

pub fn probing<T>(probe: impl FnOnce() -> T) -> T {
    let _scope = Scope::enter(Stage::Probing);
    probe()
}

/// While this is so, a value is encoded only to be checked.
pub fn is_unpacking() -> bool {
    with_stage(|stage| matches!(stage, Stage::Unpacking(_)))
}

pub fn is_probing() -> bool {
    with_stage(|stage| matches!(stage, Stage::Probing))
}

/// Lists a sender in the parcel that is being packed.
pub fn enclose(parts: Parts, is_lent: bool) {
    with_stage(|stage| {
        if let Stage::Packing(senders) = stage {
            senders.push((parts, is_lent));
        }
    });
}

/// Takes a weight of this sender's channel from the parcel that is being unpacked.
pub fn take(parts @ (owner, port, _): Parts) -> Option<Parts> {
    with_stage(|stage| {
        let Stage::Unpacking(spare) = stage else {
            return matches!(stage, Stage::Probing).then_some(parts);
        };
        let at = spare.iter().rposition(|it| (it.0, it.1) == (owner, port))?;
        Some(spare.remove(at))
    })
}

/// Leaves a dropped sender's weight with the parcel that is being unpacked, and says whether there is one.
pub fn put_back(parts: Parts) -> bool {
    with_stage(|stage| {
        let Stage::Unpacking(spare) = stage else { return matches!(stage, Stage::Probing) };
        spare.push(parts);
        true
    })
}
