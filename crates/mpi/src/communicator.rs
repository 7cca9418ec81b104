//! Communicators and groups.
//!
//! Invariant: no two communicators that share a rank share a context. Each has two: an even one
//! for the program's messages, and the next for collectives, so that neither can match the other.

use crate::buffer::Buffer;
use crate::constants::{
    MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_ERRORS_ARE_FATAL, MPI_GROUP_EMPTY, MPI_PROC_NULL,
    MPI_UNDEFINED,
};
use crate::engine::{ENGINE, Mode, Peer, Transfer};
use crate::grid::Grid;
use crate::placement::Surveys;
use crate::process::fatal;
use crate::table::{Global, Table};
use crate::wire::{self, Envelope};
use alloc::{rc::Rc, string::String, vec, vec::Vec};
use core::cell::{Cell, RefCell};

pub static COMMUNICATORS: Global<Table<Rc<Communicator>>> =
    Global::new(Table::new("communicator (or MPI_Init was not called)", 1));
pub static GROUPS: Global<Table<Group>> = Global::new(Table::new("group", MPI_GROUP_EMPTY + 1));
static NEXT_CONTEXT: Global<u64> = Global::new(4);

/// Ranks of `MPI_COMM_WORLD`, in order.
#[derive(Clone)]
pub enum Group {
    /// No list is kept, or a job's memory would grow with the square of its ranks.
    First(usize),
    Listed(Rc<[u32]>),
}

impl Group {
    pub fn get(handle: i32) -> Self {
        match handle {
            MPI_GROUP_EMPTY => Self::First(0),
            _ => GROUPS.with(|groups| groups.get(handle).clone()),
        }
    }

    pub fn register(self) -> i32 {
        if self.size() == 0 { MPI_GROUP_EMPTY } else { GROUPS.with(|groups| groups.insert(self)) }
    }

    pub fn size(&self) -> usize {
        match self {
            Self::First(size) => *size,
            Self::Listed(members) => members.len(),
        }
    }

    /// Checks a rank that the program gave.
    pub fn index(&self, rank: i32) -> usize {
        if rank as usize >= self.size() {
            fatal!("there is no rank {rank} among {}", self.size());
        }
        rank as usize
    }

    pub fn member(&self, index: usize) -> u32 {
        match self {
            Self::First(_) => index as u32,
            Self::Listed(members) => members[index],
        }
    }

    pub fn members(&self) -> impl Iterator<Item = u32> {
        (0..self.size()).map(|index| self.member(index))
    }

    /// Or `MPI_UNDEFINED`.
    pub fn rank_of(&self, member: u32) -> i32 {
        self.members().position(|other| other == member).map_or(MPI_UNDEFINED, |at| at as i32)
    }
}

/// A send or a receive of a collective, under way.
#[must_use]
pub struct Step(i32);

impl Step {
    pub fn finish(mut self) {
        ENGINE.with(|engine| engine.finish(&mut self.0));
    }
}

pub struct Communicator {
    context: u64,
    pub group: Group,
    pub rank: usize,
    pub grid: Option<Grid>,
    pub surveys: Surveys,
    pub name: RefCell<String>,
    /// The program may read it back, but errors stay fatal.
    pub error_handler: Cell<i32>,
}

impl Communicator {
    /// Makes `MPI_COMM_WORLD` and `MPI_COMM_SELF`.
    pub fn start() {
        let (me, everyone) = (wire::me(), Group::First(wire::size() as usize));
        Self { name: RefCell::new("MPI_COMM_WORLD".into()), ..Self::new(0, everyone, me as usize) }
            .register();
        Self {
            name: RefCell::new("MPI_COMM_SELF".into()),
            ..Self::new(2, Group::Listed([me].into()), 0)
        }
        .register();
    }

    fn new(context: u64, group: Group, rank: usize) -> Self {
        let ((grid, surveys, name), error_handler) =
            (Default::default(), MPI_ERRORS_ARE_FATAL.into());
        Self { context, group, rank, grid, surveys, name, error_handler }
    }

    /// Some of its ranks, if this is one of them, for steps of its own collectives.
    pub fn among(&self, ranks: &[usize]) -> Option<Self> {
        let rank = ranks.iter().position(|&rank| rank == self.rank)?;
        let members = ranks.iter().map(|&rank| self.group.member(rank));
        let error_handler = self.error_handler.clone();
        Some(Self {
            error_handler,
            ..Self::new(self.context, Group::Listed(members.collect()), rank)
        })
    }

    pub fn get(handle: i32) -> Rc<Self> {
        COMMUNICATORS.with(|all| all.get(handle).clone())
    }

    pub fn size(&self) -> usize {
        self.group.size()
    }

    /// Collective. Makes a communicator of `group`, or the null one if this rank is not in it.
    pub fn create(&self, group: Group, grid: Option<Grid>) -> i32 {
        let context = self.highest(NEXT_CONTEXT.with(|next| *next));
        NEXT_CONTEXT.with(|next| *next = context + 2);
        let rank = usize::try_from(group.rank_of(wire::me()));
        let error_handler = self.error_handler.clone();
        rank.map_or(0, |rank| {
            Self { grid, error_handler, ..Self::new(context, group, rank) }.register()
        })
    }

    /// Collective.
    pub fn split(&self, colour: i32, key: i32, grid: Option<Grid>) -> i32 {
        let all = self.all_gather([colour, key].map(i32::to_le_bytes).concat());
        let word = |rank: usize, at: usize| i32::from_le_bytes(all[rank].as_chunks().0[at]);
        let alike = |&rank: &usize| colour != MPI_UNDEFINED && word(rank, 0) == colour;
        let mut ranks = Vec::from_iter((0..self.size()).filter(alike));
        ranks.sort_unstable_by_key(|&rank| (word(rank, 1), rank));
        self.create(
            Group::Listed(ranks.iter().map(|&rank| self.group.member(rank)).collect()),
            grid,
        )
    }

    /// The two ends of one of the program's own messages. `rank` is the other's.
    pub fn address(&self, mode: Mode, rank: i32, tag: i32) -> (Peer, Envelope) {
        let receives = mode == Mode::Receive;
        if tag < 0 && !(receives && tag == MPI_ANY_TAG) {
            fatal!("the tag {tag} is negative");
        }
        let peer = match rank {
            MPI_PROC_NULL => Peer::Nobody,
            MPI_ANY_SOURCE if receives => Peer::AnyOf(self.group.clone()),
            _ => Peer::Rank(self.group.member(self.group.index(rank))),
        };
        let source = if receives { rank } else { self.rank as i32 };
        (peer, Envelope { context: self.context, source, tag })
    }

    /// Begins a send as a step of a collective. Those need no tag, since all ranks call them in one
    /// order. The send may wait for its receive, so ranks must not finish sends to one another first.
    pub fn begin_put(&self, to: usize, buffer: &Buffer) -> Step {
        self.begin(Mode::Send, to, self.rank, buffer)
    }

    pub fn put(&self, to: usize, buffer: &Buffer) {
        self.begin_put(to, buffer).finish();
    }

    pub fn put_bytes(&self, to: usize, bytes: &[u8]) {
        // SAFETY: they are only read, and the send is complete when this returns.
        self.put(to, &unsafe { Buffer::of_bytes(bytes) });
    }

    pub fn take(&self, from: usize) -> Vec<u8> {
        let (peer, envelope) = (Peer::Rank(self.group.member(from)), self.step_from(from));
        let found = ENGINE.with(|engine| engine.probe(&peer, envelope, true));
        let mut bytes = vec![0; found.expect("it waited").len];
        // SAFETY: the receive is complete when this returns.
        self.take_into(from, &unsafe { Buffer::of_bytes(&raw mut bytes[..]) });
        bytes
    }

    pub fn take_into(&self, from: usize, buffer: &Buffer) {
        self.begin(Mode::Receive, from, from, buffer).finish();
    }

    /// Sends one buffer while it receives into another.
    pub fn exchange(&self, to: usize, outgoing: &Buffer, from: usize, incoming: &Buffer) {
        let send = self.begin_put(to, outgoing);
        self.take_into(from, incoming);
        send.finish();
    }

    pub fn exchange_bytes(&self, to: usize, bytes: &[u8], from: usize) -> Vec<u8> {
        // SAFETY: they are only read, and the send is complete when this returns.
        let send = self.begin_put(to, &unsafe { Buffer::of_bytes(bytes) });
        let taken = self.take(from);
        send.finish();
        taken
    }

    fn begin(&self, mode: Mode, other: usize, sender: usize, buffer: &Buffer) -> Step {
        let (peer, envelope) = (Peer::Rank(self.group.member(other)), self.step_from(sender));
        let transfer = Transfer { mode, peer, envelope, buffer: buffer.clone() };
        Step(ENGINE.with(|engine| engine.begin(transfer)))
    }

    fn step_from(&self, rank: usize) -> Envelope {
        // The world's number, on which the parts that `among` makes all agree.
        Envelope { context: self.context + 1, source: self.group.member(rank) as i32, tag: 0 }
    }

    fn register(self) -> i32 {
        COMMUNICATORS.with(|all| all.insert(Rc::new(self)))
    }
}
