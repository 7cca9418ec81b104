//! Finds where a new schema would misread the bytes of an old one.
//!
//! Structs and tuples leave no trace in postcard, so both are flattened into their leaves first.
//! Names count in only one way: a field or variant that keeps its name must keep its position.

use crate::shape::{Schema, Shape};
use std::collections::BTreeSet;

/// `may_grow` says which roots may have further fields at their ends.
pub fn faults(old: &Schema, new: &Schema, may_grow: impl Fn(&str) -> bool) -> Vec<String> {
    let mut comparison = Comparison { old, new, seen: BTreeSet::new(), faults: Vec::new() };
    for (root, was) in &old.roots {
        match new.roots.get(root) {
            Some(is) => comparison.values(root, was, is, may_grow(root)),
            None => comparison.faults.push(format!("{root} is gone")),
        }
    }
    comparison.faults
}

struct Comparison<'a> {
    old: &'a Schema,
    new: &'a Schema,
    /// Pairs of leaves, so that a recursive type is compared once.
    seen: BTreeSet<(*const Shape, *const Shape)>,
    faults: Vec<String>,
}

impl Comparison<'_> {
    fn values(&mut self, path: &str, was: &Shape, is: &Shape, may_grow: bool) {
        let (was, is) = (leaves(self.old, was, path), leaves(self.new, is, path));
        if let Some(fault) = misplaced(&was, &is) {
            return self.faults.push(fault);
        }
        if let Some((added, _)) = is.get(was.len()).filter(|_| !may_grow) {
            return self.faults.push(format!("{added} is new, where no field can be added"));
        }
        for ((path, was), (_, is)) in was.into_iter().zip(is) {
            if matches!(was, Shape::Name(_)) || self.seen.insert((was, is)) {
                self.leaves(&path, was, is);
            }
        }
    }

    fn leaves(&mut self, path: &str, was: &Shape, is: &Shape) {
        if let (Some(was), Some(is)) = (self.old.variants(was), self.new.variants(is)) {
            if let Some(fault) = misplaced(&was, &is) {
                return self.faults.push(format!("{path}::{fault}"));
            }
            for ((name, was), (_, is)) in was.into_iter().zip(is) {
                self.values(&format!("{path}::{name}"), was, is, false);
            }
        } else if let (Shape::Seq(was), Shape::Seq(is)) = (was, is) {
            self.values(&format!("{path}[]"), was, is, false);
        } else if was != is {
            let [was, is] = [was, is].map(|shape| serde_json::json!(shape));
            self.faults.push(format!("{path} was {was}, and is {is}"));
        }
    }
}

/// The primitives, sequences and enums that a value consists of, each with its path.
fn leaves<'a>(schema: &'a Schema, shape: &'a Shape, path: &str) -> Vec<(String, &'a Shape)> {
    match schema.resolve(shape) {
        Shape::Struct(fields) => (fields.iter())
            .flat_map(|(name, field)| leaves(schema, field, &format!("{path}.{name}")))
            .collect(),
        unnamed @ (Shape::Unit | Shape::Tuple(_) | Shape::Array(..)) => {
            unnamed.parts().into_iter().flat_map(|part| leaves(schema, part, path)).collect()
        }
        leaf => vec![(path.into(), leaf)],
    }
}

fn misplaced<N: AsRef<str>, T>(was: &[(N, T)], is: &[(N, T)]) -> Option<String> {
    let find = |all: &[(N, T)], name: &str| all.iter().position(|(it, _)| it.as_ref() == name);
    let has_moved = |name: &&str| find(is, name).is_some_and(|at| Some(at) != find(was, name));
    match was.iter().map(|(name, _)| name.as_ref()).find(has_moved) {
        Some(name) => Some(format!("{name} has moved")),
        None => was.get(is.len()).map(|(name, _)| format!("{} is gone", name.as_ref())),
    }
}
