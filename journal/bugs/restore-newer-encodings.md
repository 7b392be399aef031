# `restore` could not read compressed files, hash templates or Roaring bitmaps

**State:** fixed.

**Who found it.** An independent test of situations from public reports (`reports/restore_newer_encodings`).

**How it showed.** Files of Valkey 9.2 and Redis 8.12 with one setting changed gave errors such as `it is not an RDB file`.

**Cause.** The reader knew none of those encodings, and took a new opcode for a key's type.

**Fix.** A compressed file is unpacked to `TMPDIR`. A hash with a template becomes a plain one, and a Roaring bitmap the string with the same bits, for `RESTORE` too. A key with a module's metadata is named as unsupported, and can be skipped.
Arrays, sets whose members expire, and a file that Valkey saved during an import of slots are still refused, now by name.

**What we could check.** We have real files with LZ4, with a template's id and a listpack, and with a bitmap. No server that we could install writes any of these.
The other three forms of a template and the metadata follow other readers' descriptions, and the two numbers that say how a payload lists its names are our guess. Zstandard was tried only with a frame of our own.

**Cost.** Three libraries: `lz4_flex`, `ruzstd` and `roaring`.

**Test.** `newer_encodings_give_plain_hashes_and_strings`.
