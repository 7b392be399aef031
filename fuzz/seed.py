"""Gives the fuzz targets their first inputs, most of which come from the tests' samples, and a dictionary."""

import random
import re
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

# Each command is tried on the keys that these make, and on the same keys once they are large.
SMALL = """SET {t}0 10 PX 50
HSET {t}1 f0 1 f1 2
RPUSH {t}4 1 2 3
SADD {t}6 1 a
ZADD {t}8 1 a 2 b
XADD {t}10 1-1 f v
"""
LARGE = "%L\n%H\n"
# What the words in lower case stand for in the commands of the comparison with Valkey. Any other is 1.
ARGUMENTS = {
    "key": "{t}0", "list": "{t}4", "set": "{t}6", "zset": "{t}8", "stream": "{t}10", "field": "f0", "bits": "u8",
    "index": "-20", "count": "30", "bound": "(5", "name": "[1", "next": "*", "id": "1-1", "edge": "(1-1",
    "pattern": "*[1-3]?", "scored": "1 a 2 b", "level": "7 a 7 b", "timeout": "0.001", "float": "1.5",
    "lua": "\"return redis.call('INCR', KEYS[1])\"", "expression": "\"return cjson.encode({1, 'a'})\"",
}  # fmt: skip
NUMBERS = ["-1", "inf", "-inf", "nan", "1e308", "4294967296", "9223372036854775807", "-9223372036854775808"]


def lines(pattern):
    return [line for path in sorted(ROOT.glob(pattern)) for line in path.read_text().splitlines()]


def spell_out(template, choose):
    """Writes a template as a command, with all its options but the doubly bracketed ones."""
    words = [word.strip("[]") for word in template.split() if not word.startswith("[[")]
    parts = [part for word in words for part in choose(word.split("|")).split("+")]
    key = "{t}1" if parts[0].startswith("H") else "{t}0"
    names = ARGUMENTS | {"key": key}
    return " ".join(names.get(part, "1") if part.islower() else part for part in parts) + "\n"


def commands():
    source = (ROOT / "crates/scatterback/tests/real/differential/script.rs").read_text()
    choose, on_large = random.Random(0).choice, []
    for template in re.findall(r'"([A-Z_]{3,} [^"]+)"', source):
        spellings = "".join(spell_out(template, choose) for _ in range(3))
        yield SMALL + spellings
        if re.search("list|set|stream|field", template):
            on_large.append(spell_out(template, choose))
    # Making the large keys takes a hundred times as long as the rest, so several commands share them.
    for first in range(0, len(on_large), 6):
        yield LARGE + "".join(on_large[first : first + 6])
    for name in COMMAND_NAMES:
        yield SMALL + "".join(f"{name} {rest}\n" for rest in ["", "{t}0", "{t}0 1", "{t}1 f0 1"])
    for number in range(50):
        yield SMALL + "".join(f"%E{number}.{line}\n" for line in range(20))
    yield SMALL + "WATCH {t}0\nMULTI\nINCR {t}0\nEXEC\n"
    yield SMALL + "ONCE c 1 0 1000000000 INCR {t}0\n" * 2
    yield SMALL + "HELLO 3\nSUBSCRIBE c\nPSUBSCRIBE c*\nPUBLISH c m\n"


def schedules():
    """Any bytes are a schedule of faults. Odd ones keep its list going."""
    generator = random.Random(0)
    return [bytes(generator.randrange(256) | 1 for _ in range(60)) for _ in range(40)]


REFERENCE = (ROOT / "docs/command-list.md").read_text().split("<!-- generated -->")[1]
COMMAND_NAMES = sorted(set(re.findall(r"\b[A-Z]{3,}\b", REFERENCE)))

SEEDS = {
    "cluster": schedules(),
    "commands": [seed.encode() for seed in commands()],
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

# The words that the parsers look for. libFuzzer splices them into the inputs.
sources = "\n".join(line for it in ["spec", "datatypes", "commands", "lua"] for line in lines(f"crates/{it}/src/**/*.rs"))
words = set(re.findall(r'"([A-Za-z_.-]{2,20})"', sources)) | set(COMMAND_NAMES + NUMBERS)
(ROOT / "fuzz/corpus/words.dict").write_text("".join(f'"{word}"\n' for word in sorted(words)))
