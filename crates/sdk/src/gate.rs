//! The thread's end of the gate, behind safe functions.

#![allow(unsafe_code)]

use crate::Error;
use std::ffi::c_long;
use std::mem::MaybeUninit;
use std::sync::LazyLock;
use tidewater_abi::{GATE_ADDRESS, Gate, PROBE_SYSCALL, Receive, call};

unsafe extern "C" {
    fn syscall(number: c_long, ...) -> c_long;
}

/// Proof that the program runs in a worker.
#[derive(Clone, Copy)]
pub struct Worker(());

pub fn worker() -> Result<Worker, Error> {
    // SAFETY: the call takes no arguments, and Linux itself answers it with ENOSYS.
    static PRESENT: LazyLock<bool> = LazyLock::new(|| unsafe { syscall(PROBE_SYSCALL) } > 0);
    if *PRESENT { Ok(Worker(())) } else { Err(Error::NotOnTidewater) }
}

/// The calls that take no address.
#[derive(Clone, Copy)]
#[repr(u64)]
pub enum Plain {
    Me = call::ME,
    Size = call::SIZE,
    Parent = call::PARENT,
    Spawn = call::SPAWN,
    Checkpoint = call::CHECKPOINT,
    Progress = call::PROGRESS,
    Program = call::PROGRAM,
}

impl Worker {
    pub fn plain(self, call: Plain, argument: u64) -> i64 {
        // SAFETY: none of these calls touches the thread's memory.
        unsafe { self.call(call as u64, [argument, 0, 0, 0]) }
    }

    /// 0 in the program that the thread was born as.
    pub fn program_number(self) -> u64 {
        self.plain(Plain::Program, 0).max(0) as u64
    }

    pub fn send(self, to: u64, port: u64, bytes: &[u8]) -> i64 {
        // SAFETY: the worker only reads the slice, and only during the call.
        unsafe { self.call(call::SEND, [to, port, bytes.as_ptr() as u64, bytes.len() as u64]) }
    }

    /// Appends the message to `into` if it fits in the spare capacity.
    pub fn receive_appending(self, request: &mut Receive, into: &mut Vec<u8>) -> i64 {
        let result = self.receive_uninit(request, into.spare_capacity_mut());
        if result == 1 {
            // SAFETY: 1 means that the worker has written `len` bytes of the spare capacity.
            unsafe { into.set_len(into.len() + request.len as usize) };
        }
        result
    }

    pub fn receive(self, request: &mut Receive, into: &mut [u8]) -> i64 {
        // SAFETY: the layouts are the same, and the worker writes only initialised bytes.
        let into = unsafe { &mut *(std::ptr::from_mut(into) as *mut [MaybeUninit<u8>]) };
        self.receive_uninit(request, into)
    }

    fn receive_uninit(self, request: &mut Receive, into: &mut [MaybeUninit<u8>]) -> i64 {
        (request.address, request.capacity) = (into.as_mut_ptr() as u64, into.len() as u64);
        // SAFETY: the worker writes only to the request and the buffer, both borrowed mutably.
        unsafe { self.call(call::RECEIVE, [std::ptr::from_mut(request) as u64, 0, 0, 0]) }
    }

    pub fn refusal(self) -> String {
        let mut text = [0; 1024];
        let arguments = [text.as_mut_ptr() as u64, text.len() as u64, 0, 0];
        // SAFETY: the worker writes no more than the capacity that it is given.
        let len = unsafe { self.call(call::REFUSAL, arguments) };
        String::from_utf8_lossy(&text[..len.max(0) as usize]).into_owned()
    }

    /// # Safety
    /// The addresses among the arguments must be valid for what the call does with them.
    unsafe fn call(self, call: u64, [a, b, c, d]: [u64; 4]) -> i64 {
        // SAFETY: a `Worker` exists only if the probe was answered, and every worker has a gate here.
        unsafe { std::mem::transmute::<usize, Gate>(GATE_ADDRESS)(call, a, b, c, d) }
    }
}
