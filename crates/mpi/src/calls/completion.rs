//! The wait and test families.

use super::*;
use crate::engine::{Engine, Phase};

fn is_complete(engine: &mut Engine, request: MPI_Request) -> bool {
    matches!(engine.phase(request), Phase::Complete(_))
}

/// An idle request has the empty status, of which `MPI_SUCCESS` is a part.
unsafe fn finish_into(
    engine: &mut Engine,
    request: &mut MPI_Request,
    statuses: *mut Status,
    at: usize,
) {
    match engine.phase(*request) {
        Phase::Idle => put_at(statuses, at, Status::EMPTY),
        _ => put_status(statuses, at, engine.finish(request)),
    }
}

/// Finishes one request, and returns its index or `MPI_UNDEFINED`. `None`: all are still pending.
unsafe fn any(requests: &mut [MPI_Request], status: *mut Status, wait: bool) -> Option<int> {
    ENGINE.with(|engine| {
        engine.settle_any(requests, wait).then_some(())?;
        let found = requests.iter().position(|&request| is_complete(engine, request));
        match found {
            Some(at) => finish_into(engine, &mut requests[at], status, 0),
            None => put(status, Status::EMPTY),
        }
        Some(found.map_or(MPI_UNDEFINED, |at| at as int))
    })
}

/// Finishes all that are complete, and returns how many, or `MPI_UNDEFINED` if none is active.
unsafe fn some(
    requests: &mut [MPI_Request],
    indices: *mut int,
    statuses: *mut Status,
    wait: bool,
) -> int {
    ENGINE.with(|engine| {
        if !engine.settle_any(requests, wait) {
            return 0;
        }
        engine.catch_up(requests);
        let mut finished = 0;
        for (at, request) in requests.iter_mut().enumerate() {
            if is_complete(engine, *request) {
                put_at(indices, finished, at as int);
                finish_into(engine, request, statuses, finished);
                finished += 1;
            }
        }
        if finished == 0 { MPI_UNDEFINED } else { finished as int }
    })
}

/// Finishes every request, or none.
unsafe fn all(requests: &mut [MPI_Request], statuses: *mut Status, wait: bool) -> bool {
    ENGINE.with(|engine| {
        let settled = requests.iter().all(|&request| engine.settle_any(&[request], wait));
        for (at, request) in requests.iter_mut().enumerate().filter(|_| settled) {
            finish_into(engine, request, statuses, at);
        }
        settled
    })
}

calls! {
    fn MPI_Wait as mpi_wait_(request: *mut MPI_Request, status: *mut MPI_Status) {
        all(array_mut(request, 1), status, true);
    }

    fn MPI_Test as mpi_test_(request: *mut MPI_Request, flag: *mut int, status: *mut MPI_Status) {
        put(flag, all(array_mut(request, 1), status, false).into());
    }

    fn MPI_Waitall as mpi_waitall_(
        count: int, requests: *mut MPI_Request, statuses: *mut MPI_Status,
    ) {
        all(array_mut(requests, length(count)), statuses, true);
    }

    fn MPI_Testall as mpi_testall_(
        count: int, requests: *mut MPI_Request, flag: *mut int, statuses: *mut MPI_Status,
    ) {
        put(flag, all(array_mut(requests, length(count)), statuses, false).into());
    }

    fn MPI_Waitany(count: int, requests: *mut MPI_Request, index: *mut int, status: *mut MPI_Status) {
        put(index, any(array_mut(requests, length(count)), status, true).expect("it waited"));
    }

    fn MPI_Testany(
        count: int, requests: *mut MPI_Request, index: *mut int, flag: *mut int,
        status: *mut MPI_Status,
    ) {
        let found = any(array_mut(requests, length(count)), status, false);
        put(index, found.unwrap_or(MPI_UNDEFINED));
        put(flag, found.is_some().into());
    }

    fn MPI_Waitsome(
        count: int, requests: *mut MPI_Request, outcount: *mut int, indices: *mut int,
        statuses: *mut MPI_Status,
    ) {
        put(outcount, some(array_mut(requests, length(count)), indices, statuses, true));
    }

    fn MPI_Testsome(
        count: int, requests: *mut MPI_Request, outcount: *mut int, indices: *mut int,
        statuses: *mut MPI_Status,
    ) {
        put(outcount, some(array_mut(requests, length(count)), indices, statuses, false));
    }

    fn MPI_Request_get_status as mpi_request_get_status_(
        request: MPI_Request, flag: *mut int, status: *mut MPI_Status,
    ) {
        put(flag, ENGINE.with(|engine| engine.settle_any(&[request], false)).into());
        match ENGINE.with(|engine| engine.phase(request)) {
            Phase::Idle => put(status, Status::EMPTY),
            Phase::Complete(found) => put_status(status, 0, found),
            Phase::Pending => {}
        }
    }

    fn MPI_Request_free as mpi_request_free_(request: *mut MPI_Request) {
        ENGINE.with(|engine| engine.free(request.replace(MPI_REQUEST_NULL)));
    }

    /// `cancel.c` makes `MPI_Cancel` of this.
    fn tidewater_mpi_cancel as tidewater_mpi_cancel_(request: *mut MPI_Request) {
        ENGINE.with(|engine| engine.cancel(*request));
    }

    fn MPI_Test_cancelled as mpi_test_cancelled_(status: *const MPI_Status, flag: *mut int) {
        put(flag, (*status).cancelled);
    }
}
