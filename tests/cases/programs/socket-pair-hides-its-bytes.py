#!/usr/bin/env python3
"""A program sends five bytes over a pair of sockets, and the other end asks for them in three ordinary ways.

Each answer must be Linux's. As a job `FIONREAD` says that there are none, `shutdown(SHUT_RD)` throws them away, and an
edge-triggered epoll never reports a reply that comes after a half-close. No notice is given.
"""
from as_job import PYTHON, run, write
from rig import verdict

script = write("pairs.py", """
import fcntl, select, socket, termios

one, other = socket.socketpair()
one.send(b"hello")
print("FIONREAD", int.from_bytes(fcntl.ioctl(other, termios.FIONREAD, bytes(4)), "little"))
other.shutdown(socket.SHUT_RD)
print("after SHUT_RD", len(other.recv(10)))

client, server = socket.socketpair()
events = select.epoll()
events.register(client, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)
client.send(b"hello")
server.recv(10)
events.poll(0)
client.shutdown(socket.SHUT_WR)
server.send(b"reply")
print("reply reported", any(kind & select.EPOLLIN for _, kind in events.poll(3)))
""")
status, out, err = run([PYTHON, script])
verdict((status, out.splitlines()) == (0, ["FIONREAD 5", "after SHUT_RD 5", "reply reported True"]), f"status {status}, and {out.splitlines()}")
