//! Making communicators and groups, and asking about them.

use super::*;
use crate::communicator::{COMMUNICATORS, GROUPS, Group};
use alloc::{collections::BTreeSet, string::String};

fn listed(members: impl Iterator<Item = u32>) -> MPI_Group {
    Group::Listed(members.collect()).register()
}

fn compare(first: &Group, second: &Group) -> int {
    match () {
        () if first.members().eq(second.members()) => MPI_IDENT,
        () if BTreeSet::from_iter(first.members()) == second.members().collect() => MPI_SIMILAR,
        () => MPI_UNEQUAL,
    }
}

/// The members of `first` that are in `second`, or those that are not.
fn sift(first: MPI_Group, second: MPI_Group, are_in: bool) -> Vec<u32> {
    let second = BTreeSet::from_iter(Group::get(second).members());
    Group::get(first).members().filter(|it| second.contains(it) == are_in).collect()
}

pub fn set_name(comm: MPI_Comm, name: &[u8]) {
    let name = String::from_utf8_lossy(name.trim_ascii_end());
    let len = name.floor_char_boundary(MPI_MAX_OBJECT_NAME as usize - 1);
    Communicator::get(comm).name.replace(name[..len].into());
}

/// The first rank, the last and the stride.
type MPI_Range_ = [int; 3];

calls! {
    fn MPI_Comm_rank as mpi_comm_rank_(comm: MPI_Comm, rank: *mut int) {
        put(rank, Communicator::get(comm).rank as int);
    }

    fn MPI_Comm_size as mpi_comm_size_(comm: MPI_Comm, size: *mut int) {
        put(size, Communicator::get(comm).size() as int);
    }

    fn MPI_Comm_dup as mpi_comm_dup_(comm: MPI_Comm, newcomm: *mut MPI_Comm) {
        let comm = Communicator::get(comm);
        put(newcomm, comm.create(comm.group.clone(), comm.grid.clone()));
    }

    fn MPI_Comm_split as mpi_comm_split_(
        comm: MPI_Comm, color: int, key: int, newcomm: *mut MPI_Comm,
    ) {
        put(newcomm, Communicator::get(comm).split(color, key, None));
    }

    /// No two ranks share memory, since either may move.
    fn MPI_Comm_split_type as mpi_comm_split_type_(
        comm: MPI_Comm, kind: int, _key: int, _info: MPI_Info, newcomm: *mut MPI_Comm,
    ) {
        let alone = Communicator::get(MPI_COMM_SELF).group.clone();
        let group = if kind == MPI_UNDEFINED { Group::First(0) } else { alone };
        put(newcomm, Communicator::get(comm).create(group, None));
    }

    fn MPI_Comm_create as mpi_comm_create_(comm: MPI_Comm, group: MPI_Group, newcomm: *mut MPI_Comm) {
        put(newcomm, Communicator::get(comm).create(Group::get(group), None));
    }

    fn MPI_Comm_free as mpi_comm_free_(comm: *mut MPI_Comm) {
        COMMUNICATORS.with(|all| all.remove(comm.replace(MPI_COMM_NULL)));
    }

    fn MPI_Comm_compare as mpi_comm_compare_(first: MPI_Comm, second: MPI_Comm, result: *mut int) {
        put(result, match compare(&Communicator::get(first).group, &Communicator::get(second).group) {
            MPI_IDENT if first != second => MPI_CONGRUENT,
            other => other,
        });
    }

    /// Calls never overlap, so the tag has none to tell apart.
    fn MPI_Comm_create_group as mpi_comm_create_group_(
        comm: MPI_Comm, group: MPI_Group, _tag: int, newcomm: *mut MPI_Comm,
    ) {
        let (comm, group) = (Communicator::get(comm), Group::get(group));
        let ranks = Vec::from_iter(group.members().map(|it| comm.group.index(comm.group.rank_of(it))));
        put(newcomm, comm.among(&ranks).map_or(MPI_COMM_NULL, |part| part.create(group, None)));
    }

    fn MPI_Comm_set_name(comm: MPI_Comm, name: *const char) {
        set_name(comm, core::ffi::CStr::from_ptr(name.cast()).to_bytes());
    }

    fn MPI_Comm_get_name(comm: MPI_Comm, name: *mut char, len: *mut int) {
        environment::put_string(&Communicator::get(comm).name.borrow(), name, len);
    }

    fn MPI_Comm_test_inter as mpi_comm_test_inter_(_comm: MPI_Comm, flag: *mut int) {
        put(flag, 0);
    }

    fn MPI_Comm_get_attr(_comm: MPI_Comm, key: int, pointer: *mut void, flag: *mut int) {
        let value: Option<&'static int> = match key {
            MPI_TAG_UB => Some(&int::MAX),
            MPI_WTIME_IS_GLOBAL => Some(&0),
            MPI_HOST => Some(&MPI_PROC_NULL),
            MPI_IO => Some(&MPI_ANY_SOURCE),
            _ => None,
        };
        put(flag, value.map(|value| put(pointer.cast(), value)).is_some().into());
    }

    fn MPI_Comm_group as mpi_comm_group_(comm: MPI_Comm, group: *mut MPI_Group) {
        put(group, Communicator::get(comm).group.clone().register());
    }

    fn MPI_Group_size as mpi_group_size_(group: MPI_Group, size: *mut int) {
        put(size, Group::get(group).size() as int);
    }

    fn MPI_Group_rank as mpi_group_rank_(group: MPI_Group, rank: *mut int) {
        put(rank, Group::get(group).rank_of(crate::wire::me()));
    }

    fn MPI_Group_incl as mpi_group_incl_(
        group: MPI_Group, count: int, ranks: *const int, newgroup: *mut MPI_Group,
    ) {
        let (group, ranks) = (Group::get(group), array(ranks, length(count)));
        put(newgroup, listed(ranks.iter().map(|&rank| group.member(group.index(rank)))));
    }

    fn MPI_Group_range_incl as mpi_group_range_incl_(
        group: MPI_Group, count: int, ranges: *mut MPI_Range_, newgroup: *mut MPI_Group,
    ) {
        let group = Group::get(group);
        let ranks = array(ranges, length(count)).iter().flat_map(|&[first, last, stride]| {
            // It is rounded down, so a range that leads away from its end is empty.
            let steps = ((last - first) * stride.signum()).checked_div_euclid(stride.saturating_abs());
            let steps = steps.unwrap_or_else(|| fatal!("a stride is 0"));
            (0..=steps).map(move |step| first + step * stride)
        });
        put(newgroup, listed(ranks.map(|rank| group.member(group.index(rank)))));
    }

    fn MPI_Group_union as mpi_group_union_(
        first: MPI_Group, second: MPI_Group, newgroup: *mut MPI_Group,
    ) {
        put(newgroup, listed(Group::get(first).members().chain(sift(second, first, false))));
    }

    fn MPI_Group_intersection as mpi_group_intersection_(
        first: MPI_Group, second: MPI_Group, newgroup: *mut MPI_Group,
    ) {
        put(newgroup, listed(sift(first, second, true).into_iter()));
    }

    fn MPI_Group_difference as mpi_group_difference_(
        first: MPI_Group, second: MPI_Group, newgroup: *mut MPI_Group,
    ) {
        put(newgroup, listed(sift(first, second, false).into_iter()));
    }

    fn MPI_Group_compare as mpi_group_compare_(first: MPI_Group, second: MPI_Group, result: *mut int) {
        put(result, compare(&Group::get(first), &Group::get(second)));
    }

    fn MPI_Group_excl as mpi_group_excl_(
        group: MPI_Group, count: int, ranks: *const int, newgroup: *mut MPI_Group,
    ) {
        let group = Group::get(group);
        let mut kept = Vec::from_iter(group.members().map(Some));
        array(ranks, length(count)).iter().for_each(|&rank| kept[group.index(rank)] = None);
        put(newgroup, listed(kept.into_iter().flatten()));
    }

    fn MPI_Group_translate_ranks as mpi_group_translate_ranks_(
        from: MPI_Group, count: int, ranks: *const int, to: MPI_Group, translated: *mut int,
    ) {
        let (from, to) = (Group::get(from), Group::get(to));
        for at in 0..length(count) {
            put_at(translated, at, match *ranks.add(at) {
                MPI_PROC_NULL => MPI_PROC_NULL,
                rank => to.rank_of(from.member(from.index(rank))),
            });
        }
    }

    fn MPI_Group_free as mpi_group_free_(group: *mut MPI_Group) {
        let freed = group.replace(MPI_GROUP_NULL);
        if freed != MPI_GROUP_EMPTY {
            GROUPS.with(|groups| groups.remove(freed));
        }
    }
}
