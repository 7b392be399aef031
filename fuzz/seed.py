"""Gives the fuzz targets their first inputs, most of which come from the tests' samples."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

# Each of the commands is tried on the keys that these make, which share a slot.
KEYS = b"""SET {t}s 10 PX 5
HSET {t}h f 1 g 2
SADD {t}e 1 a
ZADD {t}z 1 a 2 b
RPUSH {t}l a b c
XADD {t}x 1-1 f v
"""
ARGUMENTS = [b"{t}s 1", b"{t}h f 1", b"{t}e a", b"{t}z 0 -1", b"{t}l 0 1", b"{t}x - +", b"2 {t}z {t}e"]


def lines(pattern):
    return [line for path in sorted(ROOT.glob(pattern)) for line in path.read_text().splitlines()]


def commands():
    reference = (ROOT / "docs/commands.md").read_bytes().split(b"<!-- generated -->")[1]
    for name in sorted(set(re.findall(rb"\b[A-Z]{3,}\b", reference))):
        yield KEYS + b"".join(b"%s %s\n" % (name, arguments) for arguments in ARGUMENTS)
    yield KEYS + b"WATCH {t}s\nMULTI\nINCR {t}s\nEXEC\n"
    yield KEYS + b"EVAL \"return redis.call('LPOP', KEYS[1])\" 1 {t}l\n"


SEEDS = {
    "commands": commands(),
    "lua": (ROOT / "crates/lua/tests/sandbox/programs.lua").read_bytes().split(b"\n\n"),
    "messages": [
        bytes.fromhex(line.split()[1])
        for line in lines("testing/fixtures/*/messages.txt")
        if line.startswith("message ")
    ],
    # The target adds the footer of ten bytes itself.
    "rdb": [
        bytes.fromhex(line.rsplit(" = ", 1)[1])[:-10]
        for line in lines("crates/rdb/tests/payloads.txt")
        if " = " in line
    ],
    "resp": [b"*2\r\n$3\r\nGET\r\n$1\r\nk\r\n", b"SET \"k\\x41\" 'v'\r\n", b"%1\r\n+a\r\n*2\r\n:1\r\n_\r\n"],
}

for target, seeds in SEEDS.items():
    folder = ROOT / "fuzz/corpus" / target
    folder.mkdir(parents=True, exist_ok=True)
    for number, seed in enumerate(seeds):
        (folder / f"seed-{number}").write_bytes(seed)
