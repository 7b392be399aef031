//! Checks that the copy holds what the source does, while that is being written.
//!
//! Each slot is copied once more, with its place in the feed. Its changes then halt at that place while the target is
//! read, so even a key that never rests must be the same.

use super::sink::Mirror;
use crate::copying::compare::{self, Comparison};
use crate::copying::essence::Depth;
use crate::copying::requests::Counts;
use crate::copying::{Halt, Writer};
use crate::tail::SlotCopy;
use futures_util::future::LocalBoxFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_protocol::{Seq, Slot};
use scatterback_rdb::file::{FileReader, Record};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use tokio::sync::oneshot;

/// A slot mostly waits, for the next read of the feed and for the target.
const SLOTS_AT_ONCE: usize = 1024;
/// No more copies are asked for while those that wait have this much.
const WAITING_BYTES_MAX: usize = 64 << 20;

/// The slots that are on their way to being compared.
#[derive(Default)]
pub struct Probes {
    all: RefCell<BTreeMap<Slot, Probe>>,
    waiting_bytes: Rc<Cell<usize>>,
    /// During a comparison.
    pub compared_slots: Cell<Option<usize>>,
}

struct Probe {
    original: Option<Original>,
    halted: oneshot::Sender<(Original, LocalBoxFuture<'static, anyhow::Result<Halt>>)>,
}

/// It counts among the waiting bytes until it is dropped.
struct Original(SlotCopy, Rc<Cell<usize>>);

impl Drop for Original {
    fn drop(&mut self) {
        self.1.update(|it| it - self.0.rdb.len());
    }
}

/// It leaves nothing of a comparison behind, even if that is withdrawn.
struct Running<'p>(&'p Probes);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.all.take();
        self.0.compared_slots.set(None);
    }
}

impl Probes {
    pub fn wants(&self, slot: Slot) -> bool {
        let lacks_copy = (self.all.borrow().get(&slot)).is_some_and(|it| it.original.is_none());
        lacks_copy && self.waiting_bytes.get() < WAITING_BYTES_MAX
    }

    pub fn take(&self, copy: SlotCopy) {
        if let Some(probe) = self.all.borrow_mut().get_mut(&copy.slot) {
            self.waiting_bytes.update(|it| it + copy.rdb.len());
            probe.original = Some(Original(copy, self.waiting_bytes.clone()));
        }
    }

    /// The slot's changes will never lead to the copy that it may have.
    pub fn spoil(&self, slot: Slot) {
        (self.all.borrow_mut().entry(slot)).and_modify(|it| it.original = None);
    }

    /// `is_reached` says whether the writer has been given all changes up to a number.
    pub fn halt_if(&self, slot: Slot, is_reached: impl Fn(Seq) -> bool, writer: &Writer) {
        let is_due = |_: &_, probe: &mut Probe| {
            (probe.original.as_ref()).is_some_and(|it| is_reached(it.0.position.number))
        };
        if let Some((_, probe)) = self.all.borrow_mut().extract_if(slot..=slot, is_due).next()
            && let Some(original) = probe.original
        {
            drop(probe.halted.send((original, Box::pin(writer.halt(slot)))));
        }
    }

    /// Returns the slot as the source had it at some point, where the target stays until the halt is dropped.
    async fn meet(&self, slot: Slot) -> anyhow::Result<(Original, Halt)> {
        let (halted, met) = oneshot::channel();
        self.all.borrow_mut().insert(
            slot,
            Probe {
                original: None,
                halted,
            },
        );
        let (original, halt) = met.await?;
        Ok((original, halt.await?))
    }
}

/// The error names keys that differ.
pub async fn compare(mirror: &Mirror<'_>) -> anyhow::Result<Counts> {
    let (target, probes) = (mirror.writer.store(), &mirror.probes);
    let (comparison, _running) = (
        Comparison::new(&mirror.source.store, target),
        Running(probes),
    );
    probes.compared_slots.set(Some(0));
    let listing = target.listing().await?;
    let compare_slot = async |slot| {
        let mut keys = listing.keys(slot).await?;
        let (original, _halt) = probes.meet(slot).await?;
        let (mut file, mut records) = (FileReader::new(&original.0.rdb)?, BTreeMap::new());
        while let Some(record) = file.next_record()? {
            if let Record::Key(record) = record {
                records.insert(record.key.to_vec(), record);
            }
        }
        keys.retain(|it| !records.contains_key(it));
        keys.extend(records.keys().cloned());
        let read_both = async |keys: &[Vec<u8>], depth: Depth| {
            let copies = compare::read(target, keys, depth).await?;
            Ok([
                Vec::from_iter(keys.iter().map(|it| depth.of(records.get(it)))),
                copies,
            ])
        };
        comparison.add(&keys, read_both).await?;
        probes.compared_slots.update(|it| it.map(|it| it + 1));
        anyhow::Ok(())
    };
    let compared = stream::iter(mirror.source.slots.iter()).map(compare_slot);
    compared
        .buffer_unordered(SLOTS_AT_ONCE)
        .try_collect::<()>()
        .await?;
    comparison.verdict()
}
