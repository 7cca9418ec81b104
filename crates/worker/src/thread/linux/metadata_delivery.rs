//! Delivers what a thread leaves beside its files' bytes: their times, symbolic links and empty folders.

use super::tree::{Node, delivered_name};
use crate::input_tree::below;
use crate::thread::{Outcome, Thread, ready};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::control::Stream;

impl Thread {
    /// For the first name that is left.
    pub(super) fn hand_over_metadata(&mut self, fx: &mut Effects) -> Outcome<()> {
        let made = &self.state.process.tree.made;
        let first = made.first_key_value().filter(|_| self.behaves_as(Behaviour::V3));
        let Some((path, node)) = first else { return Ok(()) };
        let Some(name) = delivered_name(path, &self.program.files.inputs) else { return Ok(()) };
        let (stream, text) = match (node, self.delivered_time_ns(node)) {
            (Node::Written(_), Some(ns)) => (Stream::Modified(name, ns), ""),
            (Node::Link { target, .. }, _) => (Stream::Link(name), &target[..]),
            (Node::Folder(_), _) if below(made, &format!("{path}/")).next().is_none() => {
                (Stream::EmptyFolder(name), "")
            }
            _ => return Ok(()),
        };
        ready(self.io.try_write(&stream, format!("{text}\0").as_bytes(), fx)).map(drop)
    }

    pub(in crate::thread) fn explain_undelivered_link(&mut self) {
        let (made, inputs) = (&self.state.process.tree.made, &self.program.files.inputs);
        let text = made.iter().find_map(|(path, node)| {
            let name = delivered_name(path, inputs).filter(|_| matches!(node, Node::Link { .. }))?;
            if !self.behaves_as(Behaviour::V3) {
                Some(format!("symbolic links, such as {name:?}, are not delivered"))
            } else if self.program.job.spec.publishes && !self.behaves_as(Behaviour::V4) {
                Some(format!("symbolic links, such as {name:?}, are published as copies, and only if they lead to a file that the thread wrote; `tidewater fetch` gets them as links"))
            } else {
                None
            }
        });
        if let Some(text) = text {
            self.notice("link", || text);
        }
    }

    pub(in crate::thread) fn explain_undelivered_fifos(&mut self) {
        let (made, inputs) = (&self.state.process.tree.made, &self.program.files.inputs);
        let fifos = made.iter().filter(|it| matches!(it.1, Node::Object(_)));
        let mut names = fifos.filter_map(|it| delivered_name(it.0, inputs));
        if let (Some(first), others) = (names.next(), names.count())
            && self.behaves_as(Behaviour::V4)
        {
            self.notice("fifo", || match others {
                0 => format!("it left the FIFO {first:?}, which is not delivered"),
                _ => format!("it left {first:?} and {others} more FIFOs, which are not delivered"),
            });
        }
    }
}
