//! Tells each node where to fetch a program or input, so that no machine sends more than a few copies.
//!
//! The nodes that ask for a blob form a tree, in the order in which they asked. It is only advice:
//! a node checks what it gets, and turns to the controllers if its source fails it.

use std::collections::HashMap;
use std::time::Duration;
use tidewater_model::Digest;

/// How many nodes fetch from the controllers, and how many from each node.
const FAN_OUT: usize = 4;
/// A tree is then begun afresh, before its nodes have had time to delete their copies.
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Sources {
    /// When each tree was begun, and its nodes' addresses.
    trees: HashMap<Digest, (Duration, Vec<String>)>,
}

impl Sources {
    /// The node that `asker` should fetch from, or `None` for the controllers.
    pub fn choose(&mut self, now: Duration, digest: Digest, asker: String) -> Option<String> {
        self.trees.retain(|_, (begun, _)| now < *begun + KEPT_FOR);
        let (_, tree) = self.trees.entry(digest).or_insert((now, Vec::new()));
        let at = tree.iter().position(|node| *node == asker).unwrap_or_else(|| {
            tree.push(asker);
            tree.len() - 1
        });
        Some(tree[(at / FAN_OUT).checked_sub(1)?].clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_sends_more_than_a_few_copies_and_every_source_asked_earlier() {
        let (mut sources, mut sent) = (Sources::default(), HashMap::<_, usize>::new());
        let mut ask =
            |node: usize| sources.choose(Duration::ZERO, Digest([7; 32]), node.to_string());
        for node in 0..1000 {
            let source = ask(node);
            assert_eq!(source, ask(node));
            assert!(source.as_ref().is_none_or(|source| source.parse::<usize>().unwrap() < node));
            *sent.entry(source).or_default() += 1;
        }
        assert_eq!(sent.into_values().max(), Some(FAN_OUT));
    }
}
