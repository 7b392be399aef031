//! The order in which `restore` goes through its files.
//!
//! A snapshot is sorted by slots. Loaded in that order, it would fill one master at a time, and the balancer would
//! move its full slots to masters whose own have yet to arrive. So files are cut into *stretches*, and those are
//! loaded in an order that fills all masters evenly.

use scatterback_client::Slot;
use scatterback_rdb::file::{Bookmark, FileError, FileReader, Record};
use std::collections::BTreeSet;

const STRETCHES_MAX: usize = 1 << 14;
const STRETCH_BYTES_MIN: usize = 64 << 10;

/// A file, which is first read from its start to its end.
pub struct Stretched<'v> {
    pub reader: FileReader<'v>,
    stretch_bytes: usize,
    /// Where each begins. It has the records that begin before this offset.
    stretches: Vec<(Bookmark, usize)>,
    slots: BTreeSet<Slot>,
}

/// Some files that have no slot in common, and so no key either.
pub struct Batch<'f, 'v> {
    files: &'f mut [Stretched<'v>],
    /// The files and numbers of the stretches that are left. The next is last.
    left: Vec<(usize, usize)>,
    /// The file and the end of the current one.
    current: (usize, usize),
}

impl<'v> Stretched<'v> {
    pub fn new(file: &'v [u8]) -> Result<Stretched<'v>, FileError> {
        Ok(Stretched {
            reader: FileReader::new(file)?,
            stretch_bytes: STRETCH_BYTES_MIN.max(file.len() / STRETCHES_MAX),
            stretches: Vec::new(),
            slots: BTreeSet::new(),
        })
    }

    pub fn next_record(&mut self) -> Result<Option<Record<'v>>, FileError> {
        let offset = self.reader.offset();
        if self.stretches.last().is_none_or(|it| it.1 <= offset) {
            self.stretches
                .push((self.reader.bookmark(), offset + self.stretch_bytes));
        }
        let record = self.reader.next_record()?;
        if let Some(Record::Key(record)) = &record {
            self.slots.insert(Slot::of(&record.key));
        }
        Ok(record)
    }
}

impl<'f, 'v> Batch<'f, 'v> {
    /// Takes the next one from the start of these files.
    pub fn split_off(files: &mut &'f mut [Stretched<'v>]) -> Option<Self> {
        let mut slots = BTreeSet::new();
        let is_apart = |it: &&Stretched| it.slots.iter().all(|&it| slots.insert(it));
        let count = files.iter().take_while(is_apart).count();
        let files = files.split_off_mut(..count.max(1))?;
        let counts = Vec::from_iter(files.iter().map(|it| it.stretches.len()));
        let all = (0..files.len()).flat_map(|file| (0..counts[file]).map(move |it| (file, it)));
        let mut all = Vec::from_iter(all.enumerate());
        all.sort_by_key(|it| !it.0.reverse_bits());
        let left = all.into_iter().map(|it| it.1).collect();
        Some(Batch {
            files,
            left,
            current: (0, 0),
        })
    }

    /// Also gives the record's size in its file.
    pub fn next_record(&mut self) -> Result<Option<(Record<'v>, usize)>, FileError> {
        loop {
            let reader = &mut self.files[self.current.0].reader;
            let start = reader.offset();
            if start < self.current.1
                && let Some(record) = reader.next_record()?
            {
                return Ok(Some((record, reader.offset() - start)));
            }
            let Some((file, stretch)) = self.left.pop() else {
                return Ok(None);
            };
            let (begin, end) = self.files[file].stretches[stretch];
            self.files[file].reader.return_to(begin);
            self.current = (file, end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_rdb::Value;
    use scatterback_rdb::file::write_key;

    #[test]
    fn parts_are_loaded_side_by_side_and_files_that_share_a_slot_in_turn() {
        let file = |slots: std::ops::Range<usize>| {
            let (mut file, value) = (b"REDIS0010".to_vec(), Value::String(vec![0; 9000].into()));
            slots.for_each(|it| {
                write_key(&mut file, Slot::at(it).some_key().as_bytes(), None, &value)
            });
            [&file[..], b"\xff", &[0; 8]].concat()
        };
        let files = [0..1000, 1000..4000, 5..6].map(file);
        let mut files = files.each_ref().map(|it| Stretched::new(it).unwrap());
        for file in &mut files {
            while file.next_record().unwrap().is_some() {}
        }
        let (mut files, mut batches) = (&mut files[..], Vec::new());
        while let Some(mut batch) = Batch::split_off(&mut files) {
            batches.push(Vec::from_iter(std::iter::from_fn(|| {
                match batch.next_record().unwrap()? {
                    (Record::Key(it), _) => Some(Slot::of(&it.key).index()),
                    other => panic!("{other:?}"),
                }
            })));
        }
        for quarter in 0..4 {
            let early = batches[0][..1000].iter().filter(|&it| it / 1000 == quarter);
            assert!((200..300).contains(&early.count()));
        }
        batches[0].sort();
        assert_eq!(batches, [Vec::from_iter(0..4000), vec![5]]);
    }
}
