//! Finds variants that no message could tell apart, by [probing](super::probe) the type that has read one.

use super::probe::{self, Errors, Probe, Trial};
use super::{de, digest::digest, encode_checked, ser};
use crate::Error;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::any::type_name;
use std::mem::Discriminant;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};

/// Why another value could have been written just as this one was, if it could.
pub(super) fn doubt<T: Serialize + DeserializeOwned>(
    value: &T,
    is_root_buffered: bool,
) -> Result<Option<String>, Error> {
    let poison = minicbor::to_vec(super::POISON).expect("a vector takes any tag");
    let may_root_retry = is_enum::<T>()
        && is_root_buffered
        && probe::watch(|| drop(de::take::<T>(&poison))).1.refused_values > 1;
    let mut probe = Probe::resume(value);
    loop {
        let bytes = write_trial(value, &mut probe)?;
        let doubt = match probe.take_trial() {
            Some(Trial::Poison) => {
                untagged_inside::<T>(probe::watch(|| drop(de::take::<T>(&bytes))).1, may_root_retry)
            }
            Some(Trial::Tag(tag)) => has_twin::<T>(&bytes, tag).then(|| {
                "two variants of a tagged enum are written alike; give each a name of its own"
                    .into()
            }),
            None => {
                probe.keep();
                return Ok(None);
            }
        };
        if doubt.is_some() {
            return Ok(doubt);
        }
    }
}

/// Writes the value briefly, unless its type then refuses it, as one that checks its lists' lengths does.
fn write_trial<T: Serialize + DeserializeOwned>(
    value: &T,
    probe: &mut Probe,
) -> Result<Vec<u8>, Error> {
    let mut brief = probe.clone();
    (brief.is_brief, brief.has_cut) = (true, false);
    let bytes = ser::poison(value, &mut brief)?;
    let tells = || {
        let (was_read, errors) = probe::watch(|| de::take::<T>(&bytes).is_ok());
        was_read || errors.show_a_trial() && !brief.has_enough()
    };
    if !brief.has_trial() || !brief.has_cut || holds_without_a_panic(tells) {
        *probe = brief;
        return Ok(bytes);
    }
    probe.is_brief = false;
    Ok(ser::poison(value, probe)?)
}

/// A type may assert that its lists' lengths agree. That is no fault of the program's, so nothing is printed.
fn holds_without_a_panic(test: impl FnOnce() -> bool) -> bool {
    if !cfg!(panic = "unwind") || std::thread::panicking() {
        return false;
    }
    let hook = panic::take_hook();
    panic::set_hook(Box::new(|_| ()));
    let holds = panic::catch_unwind(AssertUnwindSafe(test));
    panic::set_hook(hook);
    holds.unwrap_or(false)
}

/// A type that tries one variant after another ends with a verdict of its own, or refuses the same poison twice.
fn untagged_inside<T>(errors: Errors, may_root_retry: bool) -> Option<String> {
    let prefix = "data did not match any variant of untagged enum ";
    let mut names = Vec::from_iter(errors.verdicts.iter().map(|it| it.trim_start_matches(prefix)));
    names.pop_if(|last| is_the_enum::<T>(last));
    let name = match names.first() {
        Some(name) => format!("the untagged enum `{name}`"),
        // Its last variant takes anything.
        None if errors.refused_values > 1 && !may_root_retry => "an untagged enum".into(),
        _ => return None,
    };
    Some(format!(
        "serde does not say which variant of {name} was written; give that enum a tag, or send it by itself"
    ))
}

/// The discriminant of any other type is a byte.
fn is_enum<T>() -> bool {
    size_of::<Discriminant<T>>() > 1 && !super::is_cow::<T>()
}

fn path_of<T>() -> &'static str {
    type_name::<T>().split('<').next().unwrap_or_default()
}

/// Whether `T` is that enum and no wrapper of it, so that the discriminant in the message's check is that enum's.
fn is_the_enum<T>(name: &str) -> bool {
    is_enum::<T>() && path_of::<T>().rsplit("::").next() == Some(name)
}

/// serde takes a variant's number for its name. So each is put in the `tag`'s place, to see how that variant is written.
fn has_twin<T: Serialize + DeserializeOwned>(bytes: &[u8], tag: Range<usize>) -> bool {
    let with_number = |number: u64| {
        let number = minicbor::to_vec(number).expect("a vector takes any number");
        probe::watch(|| rewritten::<T>(&[&bytes[..tag.start], &number, &bytes[tag.end..]].concat()))
    };
    // A last variant may take all the higher numbers.
    let (last, errors) = with_number(u64::MAX);
    let is_tag = last.is_some() || errors.is_out_of_range;
    let Some(own) = is_tag.then(|| rewritten::<T>(bytes)).flatten() else { return false };
    let variants = (0..probe::MOST_NAMES_IN_A_TYPE as u64).map(with_number);
    let variants = variants.take_while(|(written, errors)| {
        !errors.is_out_of_range && (last.is_none() || *written != last)
    });
    variants.filter(|(written, _)| *written == Some(own)).nth(1).is_some()
}

/// All that a message would say of the value that these bytes are read as.
fn rewritten<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<(u64, [u8; 8])> {
    let bytes = encode_checked(&de::take::<T>(bytes).ok()?.value, Vec::new()).ok()?;
    Some((digest(&bytes, &Default::default()).ok()?, *bytes.last_chunk()?))
}
