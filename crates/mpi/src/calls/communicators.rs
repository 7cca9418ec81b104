//! Making communicators and groups, and asking about them.

use super::*;
use crate::communicator::{COMMUNICATORS, GROUPS, Group};

fn listed(members: impl Iterator<Item = u32>) -> MPI_Group {
    Group::Listed(members.collect()).register()
}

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
        let [mut a, mut b] =
            [first, second].map(|comm| Vec::from_iter(Communicator::get(comm).group.members()));
        let in_order = a == b;
        a.sort_unstable();
        b.sort_unstable();
        put(result, match () {
            () if first == second => MPI_IDENT,
            () if in_order => MPI_CONGRUENT,
            () if a == b => MPI_SIMILAR,
            () => MPI_UNEQUAL,
        });
    }

    fn MPI_Comm_test_inter as mpi_comm_test_inter_(_comm: MPI_Comm, flag: *mut int) {
        put(flag, 0);
    }

    fn MPI_Comm_get_attr(_comm: MPI_Comm, key: int, pointer: *mut void, flag: *mut int) {
        let value: Option<&'static int> = match key {
            MPI_TAG_UB => Some(&int::MAX),
            MPI_WTIME_IS_GLOBAL => Some(&0),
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
