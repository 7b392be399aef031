//! Whole RDB files.
//!
//! ```text
//! "REDIS" and 4 digits, or "VALKEY" and 3 | keys and opcodes | 0xff | CRC-64 (8 bytes)
//! ```

use crate::template::Templates;
use crate::{Blob, Error, Reader, VALKEY_VERSION, Value, Writer, checksum, hash, tag};
use crc_fast::{CrcAlgorithm, Digest};
use std::io::{self, Seek, Write};

const HEADER_BYTES: usize = 9;
/// The first version of Redis's that has fields which expire.
const EXPIRING_FIELDS_VERSION: u16 = 12;
/// A file begins with the first, and gets its true one at its end.
const HEADERS: [&[u8; HEADER_BYTES]; 3] = [b"REDIS0010", b"REDIS0012", b"VALKEY080"];
const CUT_NOTE: &[u8] = b"scatterback-cut";
const STREAM_DATABASE_NOTE: &[u8] = b"repl-stream-db";
/// The most memory that one value may take once it is unpacked.
const VALUE_BUDGET: usize = 64 << 30;

pub(crate) mod opcode {
    /// These three are only in files of Redis.
    pub const NO_EVICTION: u8 = 0xf1;
    pub const TEMPLATE: u8 = 0xf2;
    pub const KEY_METADATA: u8 = 0xf3;
    /// Only in files of Valkey.
    pub const SLOT_IMPORT: u8 = 0xf3;
    pub const SLOT_INFO: u8 = 0xf4;
    pub const FUNCTION: u8 = 0xf5;
    pub const MODULE_DATA: u8 = 0xf7;
    pub const IDLE_TIME: u8 = 0xf8;
    pub const FREQUENCY: u8 = 0xf9;
    pub const NOTE: u8 = 0xfa;
    pub const SIZE_HINT: u8 = 0xfb;
    pub const EXPIRY_MS: u8 = 0xfc;
    pub const EXPIRY_SECONDS: u8 = 0xfd;
    pub const DATABASE: u8 = 0xfe;
    pub const END: u8 = 0xff;
}

#[derive(Debug, PartialEq)]
pub enum Record<'v> {
    Key(KeyRecord<'v>),
    /// The code of a library of functions.
    Functions(Blob<'v>),
    /// What a module has saved apart from its keys.
    ModuleData,
    /// An empty collection, which bugs of old servers have left. Redis passes over it too.
    Empty,
}

#[derive(Debug, PartialEq)]
pub struct KeyRecord<'v> {
    pub database: u64,
    pub key: Blob<'v>,
    pub expires_at_ms: Option<u64>,
    /// The error names what the value has that [`Value`] cannot express.
    pub value: Result<Value<'v>, &'static str>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    #[error("it is not an RDB file")]
    NotRdb,
    #[error("it is cut short or damaged: its checksum is wrong")]
    BadChecksum,
    #[error("it cannot be read after byte {offset}: {why}")]
    Unreadable { offset: usize, why: Error },
    #[error("it cannot be read past the key \"{key}\": {why}")]
    UnreadableKey { key: String, why: Error },
}

/// Reads the records of a file in order.
pub struct FileReader<'v> {
    /// The file without its checksum.
    body: &'v [u8],
    offset: usize,
    database: u64,
    checksum: Option<u64>,
    templates: Templates<'v>,
    /// The file's note of [`FileWriter::name_cut`], once it has been read.
    pub cut: Option<String>,
    /// The database that a replica takes for selected when its master's stream goes on from this file.
    pub stream_database: u64,
    /// Its caller takes only keys of slots that the file's author owns, so an import of others is no obstacle.
    pub allows_imports: bool,
}

/// A place between two records.
#[derive(Clone, Copy)]
pub struct Bookmark {
    offset: usize,
    database: u64,
}

/// Redis and Valkey store fields that expire in different ways, and neither reads the other's.
#[derive(Clone, Copy)]
pub enum Dialect {
    Valkey,
    Redis,
}

/// Writes a file that Redis 7 and Valkey can load, unless fields expire. It takes the output of [`Dialect::write_key`].
pub struct FileWriter<W> {
    out: W,
    /// Of the file with each of the [`HEADERS`].
    digests: [Digest; 3],
    /// The highest that its keys need.
    pub version: u16,
}

impl<'v> FileReader<'v> {
    /// Looks only at the two ends of the file. See [`Self::verify`].
    pub fn new(file: &'v [u8]) -> Result<FileReader<'v>, FileError> {
        let header = file.get(..HEADER_BYTES).ok_or(FileError::NotRdb)?;
        let digits = header
            .strip_prefix(b"REDIS")
            .or(header.strip_prefix(b"VALKEY"));
        let version = digits.and_then(|it| str::from_utf8(it).ok()?.parse().ok());
        // No version has changed the meaning of a type's number, and a key of a new type is named.
        let version: u16 = version.ok_or(FileError::NotRdb)?;
        // `redis-cli --rdb -` cannot take back the random mark that ends a transfer.
        let file = match file.split_last_chunk::<40>() {
            Some((file, mark)) if mark.iter().all(u8::is_ascii_hexdigit) => file,
            _ => file,
        };
        let (body, sum) = match file.split_last_chunk() {
            Some((body, &sum)) if version >= 5 => (body, u64::from_le_bytes(sum)),
            _ => (file, 0),
        };
        if body.len() <= HEADER_BYTES || body.last() != Some(&opcode::END) {
            return Err(FileError::BadChecksum);
        }
        Ok(FileReader {
            body,
            offset: HEADER_BYTES,
            database: 0,
            checksum: Some(sum).filter(|&sum| sum != 0),
            templates: Templates::new(),
            cut: None,
            stream_database: 0,
            allows_imports: false,
        })
    }

    /// Checks the file's checksum and returns it. Redis can be told to write none.
    pub fn verify(&self) -> Result<Option<u64>, FileError> {
        match self.checksum {
            Some(sum) if sum != checksum(self.body) => Err(FileError::BadChecksum),
            sum => Ok(sum),
        }
    }

    /// How many bytes have been read.
    pub fn offset(&self) -> usize {
        self.offset
    }

    /// Where the next record begins.
    pub fn bookmark(&self) -> Bookmark {
        let FileReader {
            offset, database, ..
        } = *self;
        Bookmark { offset, database }
    }

    /// Goes to a place that this reader has been at.
    pub fn return_to(&mut self, place: Bookmark) {
        (self.offset, self.database) = (place.offset, place.database);
    }

    /// Returns None at the end.
    pub fn next_record(&mut self) -> Result<Option<Record<'v>>, FileError> {
        let (mut budget, mut key) = (VALUE_BUDGET, None);
        let mut reader = Reader::new(&self.body[self.offset..], &mut budget);
        reader.is_of_valkey = self.body.starts_with(b"VALKEY");
        let record = self.read(&mut reader, &mut key).map_err(|why| match key {
            Some(key) => FileError::UnreadableKey {
                key: key.escape_ascii().to_string(),
                why,
            },
            None => FileError::Unreadable {
                offset: self.offset,
                why,
            },
        })?;
        if record.is_some() {
            self.offset = self.body.len() - reader.rest().len();
        }
        Ok(record)
    }

    /// If a value cannot be read, its key is left in `failed_key`.
    fn read(
        &mut self,
        reader: &mut Reader<'v, '_>,
        failed_key: &mut Option<Blob<'v>>,
    ) -> Result<Option<Record<'v>>, Error> {
        let (mut expires_at_ms, mut has_metadata) = (None, false);
        let tag = loop {
            match reader.byte()? {
                opcode::END if reader.rest().is_empty() => return Ok(None),
                opcode::END => return Err(Error::Malformed),
                opcode::DATABASE => self.database = reader.length()?,
                opcode::EXPIRY_MS => expires_at_ms = Some(i64::from_le_bytes(reader.array()?)),
                opcode::EXPIRY_SECONDS => {
                    expires_at_ms = Some(i64::from(u32::from_le_bytes(reader.array()?)) * 1000)
                }
                opcode::SLOT_INFO => _ = (reader.length()?, reader.length()?, reader.length()?),
                opcode::NO_EVICTION if !reader.is_of_valkey => {}
                opcode::TEMPLATE if !reader.is_of_valkey => {
                    self.templates
                        .insert(reader.length()?, reader.counted(Reader::string)?);
                }
                opcode::KEY_METADATA if !reader.is_of_valkey => {
                    reader.counted(|it| it.bytes(4).and_then(|_| skip_module_fields(it)))?;
                    has_metadata = true;
                }
                opcode::SLOT_IMPORT if self.allows_imports => {
                    reader.string()?;
                    reader.counted(|it| Ok((it.length()?, it.length()?)))?;
                }
                // The slots' old owner has the true values, and the file does not say which copies are stale.
                opcode::SLOT_IMPORT => {
                    return Err(Error::Unsupported(
                        "files that were saved during an import of slots",
                    ));
                }
                opcode::SIZE_HINT => _ = (reader.length()?, reader.length()?),
                opcode::NOTE => match (&*reader.string()?, reader.string()?) {
                    (CUT_NOTE, name) => self.cut = Some(name.escape_ascii().to_string()),
                    (STREAM_DATABASE_NOTE, digits) => {
                        self.stream_database = String::from_utf8_lossy(&digits).parse().unwrap_or(0)
                    }
                    _ => {}
                },
                opcode::IDLE_TIME => _ = reader.length()?,
                opcode::FREQUENCY => _ = reader.byte()?,
                opcode::FUNCTION => return reader.string().map(|it| Some(Record::Functions(it))),
                opcode::MODULE_DATA => {
                    return skip_module(reader).map(|()| Some(Record::ModuleData));
                }
                tag => break tag,
            }
        };
        let key = reader.string()?;
        let value = match reader.value_with(tag, &self.templates) {
            Ok(_) if has_metadata => Err("keys with the metadata of modules"),
            Ok(value) => Ok(value),
            Err(Error::Empty) => return Ok(Some(Record::Empty)),
            Err(Error::Odd(what)) => Err(what),
            Err(Error::Unsupported(what)) if tag == tag::MODULE => {
                skip_module(reader).map(|()| Err(what))?
            }
            Err(why) => {
                *failed_key = Some(key);
                return Err(why);
            }
        };
        Ok(Some(Record::Key(KeyRecord {
            database: self.database,
            key,
            expires_at_ms: expires_at_ms.map(|ms| ms.max(0) as u64),
            value,
        })))
    }
}

fn skip_module(reader: &mut Reader) -> Result<(), Error> {
    let _id = reader.length()?;
    skip_module_fields(reader)
}

/// Integers, floats, doubles and strings, each after a number for its type.
fn skip_module_fields(reader: &mut Reader) -> Result<(), Error> {
    loop {
        match reader.length()? {
            0 => return Ok(()),
            1 | 2 => _ = reader.length()?,
            3 => _ = reader.bytes(4)?,
            4 => _ = reader.bytes(8)?,
            5 => _ = reader.string()?,
            _ => return Err(Error::Malformed),
        }
    }
}

/// Appends a key as a file for Valkey has it.
pub fn write_key(out: &mut Vec<u8>, key: &[u8], expires_at_ms: Option<u64>, value: &Value) {
    Dialect::Valkey.write_key(out, key, expires_at_ms, value);
}

impl Dialect {
    /// Appends a key as a file has it, and returns the version that the file then needs.
    pub fn write_key(
        self,
        out: &mut Vec<u8>,
        key: &[u8],
        expires_at_ms: Option<u64>,
        value: &Value,
    ) -> u16 {
        if let Some(ms) = expires_at_ms {
            out.push(opcode::EXPIRY_MS);
            out.extend(ms.to_le_bytes());
        }
        let mut writer = Writer(out);
        if let (Dialect::Redis, Value::ExpiringHash(fields)) = (self, value) {
            writer.0.push(tag::EXPIRING_HASH_FROM_EARLIEST);
            writer.string(key);
            hash::write_for_redis(&mut writer, fields);
            return EXPIRING_FIELDS_VERSION;
        }
        writer.0.push(value.tag());
        writer.string(key);
        writer.value(value);
        value.version()
    }
}

impl<W: Write + Seek> FileWriter<W> {
    pub fn new(mut out: W) -> io::Result<FileWriter<W>> {
        out.write_all(HEADERS[0])?;
        let digests = HEADERS.map(|header| {
            let mut digest = Digest::new(CrcAlgorithm::Crc64Redis);
            digest.update(header);
            digest
        });
        let mut writer = FileWriter {
            out,
            digests,
            version: 0,
        };
        writer.write_all(&[opcode::DATABASE, 0])?;
        Ok(writer)
    }

    /// Says which state of a cluster the file is a part of, in a field that other programs pass over.
    pub fn name_cut(&mut self, name: &str) -> io::Result<()> {
        let mut note = vec![opcode::NOTE];
        Writer(&mut note).string(CUT_NOTE);
        Writer(&mut note).string(name.as_bytes());
        self.write_all(&note)
    }

    /// Whether no Redis could load it.
    pub fn needs_valkey(&self) -> bool {
        self.version == VALKEY_VERSION
    }

    /// Ends the file, and returns its checksum too.
    pub fn finish(mut self) -> io::Result<(W, u64)> {
        self.write_all(&[opcode::END])?;
        let header = match self.version {
            VALKEY_VERSION => 2,
            EXPIRING_FIELDS_VERSION => 1,
            _ => 0,
        };
        let sum = self.digests[header].finalize();
        self.out.write_all(&sum.to_le_bytes())?;
        if header > 0 {
            self.out.rewind()?;
            self.out.write_all(HEADERS[header])?;
        }
        self.out.flush()?;
        Ok((self.out, sum))
    }
}

impl<W: Write> Write for FileWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.out.write(bytes)?;
        (self.digests.iter_mut()).for_each(|it| it.update(&bytes[..written]));
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_all(file: &[u8]) -> Result<Vec<Record<'_>>, FileError> {
        let mut reader = FileReader::new(file)?;
        reader.verify()?;
        std::iter::from_fn(|| reader.next_record().transpose()).collect()
    }

    #[test]
    fn a_file_is_read_past_what_is_not_supported() {
        let records: [(&[u8], &[u8]); 2] = [
            (
                b"REDIS0011",
                b"\x07\x01m\x81MODULEID\x01\x09\x03FOUR\x04A DOUBLE\x05\x02{}\0",
            ),
            (b"REDIS0011", b"\xf7\x81MODULEID\x02\x02\x02\x00\0"),
        ];
        for (header, record) in records {
            let file = [header, record, b"\0\x01k\x01v\xff", &[0; 8]].concat();
            match &read_all(&file).unwrap()[..] {
                [
                    Record::ModuleData | Record::Key(KeyRecord { value: Err(_), .. }),
                    Record::Key(next),
                ] => {
                    assert_eq!(next.value, Ok(Value::String(b"v".into())))
                }
                other => panic!("{other:?}"),
            }
        }
    }

    #[test]
    fn an_odd_key_spoils_no_other_and_a_new_type_is_named() {
        let file =
            |records: &[&[u8]]| [b"VALKEY081", &records.concat()[..], b"\xff", &[0; 8]].concat();
        let odd = file(&[b"\x02\x01e\0", b"\x03\x01z\x01\x01m\xfd", b"\0\x01k\x01v"]);
        let [Record::Empty, Record::Key(nan), Record::Key(last)] = &read_all(&odd).unwrap()[..]
        else {
            panic!("not three records");
        };
        assert!(nan.value.is_err() && last.value == Ok(Value::String(b"v".into())));
        let error = read_all(&file(&[b"\x17\x04path\0"]))
            .unwrap_err()
            .to_string();
        assert!(error.contains("\"path\": its type, number 23"), "{error}");
    }

    #[test]
    fn every_encoding_of_fields_that_expire_gives_the_same_hash() {
        let at = &100u64.to_le_bytes()[..];
        let pack = b"\x17\x17\0\0\0\x06\0\x81f\x02\x81v\x02\x64\x01\x81g\x02\x81w\x02\0\x01\xff";
        let records: [(&[u8], &[&[u8]]); 5] = [
            (
                b"VALKEY080",
                &[b"\x16\x01h\x02\x01f\x01v", at, b"\x01g\x01w", &[0xff; 8]],
            ),
            (
                b"REDIS0012",
                &[b"\x16\x01h\x02\x40\x64\x01f\x01v\0\x01g\x01w"],
            ),
            (b"REDIS0012", &[b"\x17\x01h", pack]),
            (
                b"REDIS0012",
                &[b"\x18\x01h", at, b"\x02\x01\x01f\x01v\0\x01g\x01w"],
            ),
            (b"REDIS0012", &[b"\x19\x01h", at, pack]),
        ];
        let fields = [(b"f", b"v", Some(100)), (b"g", b"w", None)];
        let hash = Value::ExpiringHash(fields.map(|it| (it.0.into(), it.1.into(), it.2)).into());
        for (header, record) in records {
            let file = [header, &record.concat(), b"\xff", &[0; 8]].concat();
            match &read_all(&file).unwrap()[..] {
                [Record::Key(key)] => assert_eq!(key.value.as_ref(), Ok(&hash)),
                other => panic!("{other:?}"),
            }
        }
    }

    #[test]
    fn a_file_for_redis_has_fields_that_expire_as_redis_saves_them() {
        let fields = [
            (b"f", b"v", Some(100)),
            (b"g", b"w", None),
            (b"h", b"x", Some(107)),
        ];
        let hash = Value::ExpiringHash(fields.map(|it| (it.0.into(), it.1.into(), it.2)).into());
        let mut record = Vec::new();
        let mut writer = FileWriter::new(io::Cursor::new(Vec::new())).unwrap();
        writer.version = Dialect::Redis.write_key(&mut record, b"k", None, &hash);
        writer.write_all(&record).unwrap();
        let file = writer.finish().unwrap().0.into_inner();
        let expected = b"REDIS0012\xfe\0\x18\x01k\x64\0\0\0\0\0\0\0\x03\x01\x01f\x01v\0\x01g\x01w\x08\x01h\x01x\xff";
        assert_eq!(&file[..file.len() - 8], expected);
        assert!(matches!(&read_all(&file).unwrap()[..], [Record::Key(it)] if it.value == Ok(hash)));
    }

    #[test]
    fn newer_encodings_give_plain_hashes_and_strings() {
        use crate::compressed::decompress;
        use ruzstd::encoding::{CompressionLevel::Fastest, compress_to_vec};
        let unpack = |file: &[u8]| {
            let mut plain = Vec::new();
            decompress(file, &mut plain).map(|()| plain)
        };
        let lz4 = include_bytes!("../tests/valkey-9.2-lz4.rdb").to_vec();
        let plain = unpack(&lz4).unwrap();
        let zstd = [&lz4[..7], &compress_to_vec(&plain[..], Fastest)].concat();
        for mut file in [lz4, zstd] {
            assert_eq!(unpack(&file).unwrap(), plain);
            file[70] ^= 1;
            assert!(unpack(&file).is_err());
        }
        let fields = [(b"a", b"1"), (b"b", b"2"), (b"c", b"3")];
        let hash = Value::Hash(fields.map(|it| (it.0.into(), it.1.into())).into());
        let by_hand = b"REDIS0017\xf2\x07\x03\x01a\x01b\x01c\x20\x01h\x07\x011\x012\x013\0\x01s\x03\0\0\x01\xff\0\0\0\0\0\0\0\0";
        for file in [
            &plain[..],
            include_bytes!("../tests/redis-8.12-template.rdb"),
            include_bytes!("../tests/redis-8.12-roaring.rdb"),
            by_hand,
        ] {
            let [Record::Key(player), Record::Key(seen)] = &read_all(file).unwrap()[..] else {
                panic!("not two keys");
            };
            assert_eq!(player.value.as_ref(), Ok(&hash));
            assert_eq!(seen.value, Ok(Value::String(b"\0\0\x01".into())));
        }
    }

    #[test]
    fn a_file_is_read_back_unless_it_is_cut_or_has_a_flipped_bit() {
        // A cut after this value leaves what looks like the end of a file that has no checksum.
        let value = Value::String(b"\xff\0\0\0\0\0\0\0\0"[..].into());
        let (mut keys, mut writer) = (
            Vec::new(),
            FileWriter::new(io::Cursor::new(Vec::new())).unwrap(),
        );
        write_key(&mut keys, b"key", Some(77), &value);
        writer.write_all(&keys).unwrap();
        let file = writer.finish().unwrap().0.into_inner();
        let expected = KeyRecord {
            database: 0,
            key: b"key"[..].into(),
            expires_at_ms: Some(77),
            value: Ok(value),
        };
        assert_eq!(read_all(&file).unwrap(), [Record::Key(expected)]);
        for length in 0..file.len() {
            assert!(read_all(&file[..length]).is_err(), "cut at {length}");
        }
        for bit in 0..file.len() * 8 {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(read_all(&damaged).is_err(), "bit {bit}");
        }
    }
}
