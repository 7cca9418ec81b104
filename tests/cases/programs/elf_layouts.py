"""Finds the distinct layouts among ELF files, and makes a small program of each that describes its own memory."""
import random
import struct
import subprocess
from pathlib import Path
from typing import NamedTuple

from rig import SCRATCH

PAGE, LOAD, FIXED = 4096, 1, 2
HEADER, ENTRY = struct.Struct("<16sHHIQQQIHHHHHH"), struct.Struct("<IIQQQQQQ")
FLAGS = {"r": 4, "w": 2, "x": 1}


class Segment(NamedTuple):
    flags: str
    offset: int
    address: int
    file_bytes: int
    memory_bytes: int


class Layout(NamedTuple):
    is_fixed: bool
    align: int
    headers_at: int
    segments: list[Segment]

    def pages(self, segment: Segment) -> range:
        """Counted from the image's first."""
        first = self.segments[0].address // PAGE
        return range(segment.address // PAGE - first, -(-(segment.address + segment.memory_bytes) // PAGE) - first)

    def kind(self) -> tuple[object, ...]:
        """All that a loader could treat differently, without the sizes."""
        def of(before: Segment, it: Segment) -> tuple[object, ...]:
            gap = self.pages(it).start - self.pages(before).stop
            zeros = (it.memory_bytes > it.file_bytes) + (self.pages(it) != self.pages(it._replace(memory_bytes=it.file_bytes)))
            return it.flags, max(-1, min(gap, 1)), it.address - it.offset == before.address - before.offset, zeros, it.file_bytes == 0
        return self.is_fixed, self.align, self.segments[0].address > 0, self.headers_at > PAGE, *map(of, self.segments[:1] + self.segments, self.segments)


def read_layout(path: Path) -> Layout | None:
    with path.open("rb") as file:
        head = file.read(HEADER.size)
        if not head.startswith(b"\x7fELF\2\1") or len(head) < HEADER.size:
            return None
        _, kind, machine, _, _, headers_at, _, _, _, _, count, *_ = HEADER.unpack(head)
        file.seek(headers_at)
        loads = [it for it in ENTRY.iter_unpack(file.read(count * ENTRY.size)) if it[0] == LOAD and it[6]]
    segments = [Segment("".join(letter for letter, bit in FLAGS.items() if it[1] & bit), it[2], it[3], it[5], it[6]) for it in loads]
    if machine != 62 or not any("x" in it.flags for it in segments):
        return None
    return Layout(kind == FIXED, max(it[7] for it in loads), headers_at, segments)


def survey(*folders: Path) -> dict[str, Layout]:
    """The smallest file of each kind."""
    files = sorted((it.stat().st_size, it) for folder in folders for it in folder.rglob("*") if it.is_file() and not it.is_symlink())
    layouts = [(f"like-{path.name}", layout) for _, path in reversed(files) if (layout := read_layout(path))]
    print(f"{len(layouts)} ELF files are in {', '.join(map(str, folders))}")
    return dict({layout.kind(): (name, layout) for name, layout in layouts if code_place(layout)}.values())


def code_place(layout: Layout) -> tuple[int, int] | None:
    """The offset and the address of room for the probe, at the end of the last code that has it."""
    room = 512
    code = [it for it in layout.segments if "x" in it.flags and it.file_bytes >= room + (PAGE // 4 if it.offset < PAGE // 4 else 0)]
    return (code[-1].offset + code[-1].file_bytes - room, code[-1].address + code[-1].file_bytes - room) if code else None


def build_probe() -> bytes:
    subprocess.run(["gcc", "-Os", "-fPIE", "-fno-toplevel-reorder", "-fno-stack-protector", "-fno-asynchronous-unwind-tables", "-fcf-protection=none", "-nostdlib", "-static",
                    "-Wl,--oformat=binary,--build-id=none", Path(__file__).with_name("layout-probe.c"), "-o", SCRATCH / "probe"], check=True)
    return (SCRATCH / "probe").read_bytes()


def write_program(path: Path, layout: Layout, probe: bytes) -> None:
    """It has the layout's segments, and random bytes in and around them."""
    place = code_place(layout)
    assert place
    (offset, entry), first, last = place, layout.segments[0], layout.segments[-1]
    file = bytearray(random.Random(0).randbytes(max(it.offset + it.file_bytes for it in layout.segments) + PAGE))
    file[offset:offset + len(probe)] = probe
    struct.pack_into("<3Q", file, offset + 24, entry, first.address // PAGE * PAGE, last.address + last.memory_bytes)
    HEADER.pack_into(file, 0, b"\x7fELF\2\1\1", FIXED if layout.is_fixed else 3, 62, 1, entry, layout.headers_at, 0, 0, HEADER.size, ENTRY.size, len(layout.segments), 0, 0, 0)
    for nth, it in enumerate(layout.segments):
        flags = sum(FLAGS[letter] for letter in it.flags)
        ENTRY.pack_into(file, layout.headers_at + nth * ENTRY.size, LOAD, flags, it.offset, it.address, it.address, it.file_bytes, it.memory_bytes, layout.align)
    path.write_bytes(file)
    path.chmod(0o755)
