//! Moves a job's view to another arena, and leaves its garbage behind.
//!
//! An arena frees nothing before its end, and each change of a collection leaves old versions of some pages there.

use super::notes::Notebook;
use super::{Effects, Source, View};
use crate::loan::{Copies, copy_ties};
use crate::ties::{Inherited, Togetherness};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use scatterback_log::Write;
use std::mem::ManuallyDrop;

/// A view with these fields, and the others of an old one. `..old` cannot change a lifetime.
macro_rules! like {
    ($old:ident, $($field:ident),*) => {
        View {
            $($field,)*
            hints: &[],
            positions: std::mem::take(&mut $old.positions),
            has_used_time: $old.has_used_time.clone(),
            part: $old.part.clone(),
            wall_ms: $old.wall_ms,
            expiry_ms: $old.expiry_ms,
            passed_ms: $old.passed_ms.clone(),
            puts: $old.puts,
            slot: $old.slot,
            seed: $old.seed,
            final_above: $old.final_above,
            is_of_saved: $old.is_of_saved,
            is_fed: $old.is_fed,
            may_tie: $old.may_tie,
            may_chunk: $old.may_chunk,
            level: $old.level,
            calendar: $old.calendar,
            work_max: $old.work_max,
            bytes_max: $old.bytes_max,
            deadline: $old.deadline,
            unchecked_work: $old.unchecked_work,
            prefetch_work: $old.prefetch_work,
            page_waits_left: $old.page_waits_left,
            has_met_torn: $old.has_met_torn,
        }
    };
}

/// About how much of its arena [`moved_to`] would keep. None if it borrows the log, and so cannot move.
pub fn live_bytes(view: &View) -> Option<usize> {
    let writes = &view.effects.writes;
    let lists =
        writes.capacity() * size_of::<Write>() + view.inherited.capacity() * size_of::<Inherited>();
    let bytes = |it: &Write| it.key.len() + it.value.len();
    (!matches!(view.source, Source::Log(_)))
        .then(|| lists + writes.iter().map(bytes).sum::<usize>())
}

/// The copy has as much room. A full one would grow at the next command, and leave enough garbage for another move.
fn moved_list<'b, T, U>(
    old: &ArenaVec<T>,
    arena: &'b Bump,
    moved: impl FnMut(&T) -> U,
) -> ArenaVec<'b, U> {
    let mut list = ArenaVec::with_capacity_in(old.capacity(), arena);
    list.extend(old.iter().map(moved));
    list
}

/// Only between two commands. The old view must not be used afterwards. What it has only read is read again if need
/// be, and cannot have changed (rule: reserved-keys-stay).
pub fn moved_to<'b: 'log, 'log>(view: &mut View, arena: &'b Bump) -> View<'b, 'log> {
    let keep = |bytes: &[u8]| &*arena.alloc_slice_copy(bytes);
    let source = match &mut view.source {
        Source::Log(_) => unreachable!("only the view of a job or a trade moves"),
        Source::Loan(it) => Source::Loan(Box::new((it.0.clone(), Copies::default()))),
        Source::Borrowed(it) => {
            Source::Borrowed(Box::new((it.0.clone(), Copies::default(), it.2.clone())))
        }
    };
    let old = &mut view.effects;
    let writes = moved_list(&old.writes, arena, |it| Write {
        key: keep(it.key),
        value: keep(it.value),
        ties: copy_ties(it.ties, arena),
        dates: it.dates.key.into(),
        ..*it
    });
    let effects = Effects {
        writes,
        awaited: moved_list(&old.awaited, arena, |it| keep(it)),
        oversized: moved_list(&old.oversized, arena, |it| (keep(it.0), it.1)),
        left_behind: moved_list(&old.left_behind, arena, |it| keep(it)),
        only_expiries: old.only_expiries,
        only_removes: old.only_removes,
        newest_seen: old.newest_seen,
        newest_key: old.newest_key,
        first_expiry_ms: old.first_expiry_ms,
        are_sizes_checked: old.are_sizes_checked,
        work: old.work,
        hits: old.hits,
        misses: old.misses,
        expired: old.expired,
        expired_fields: old.expired_fields,
        logged: old.logged.take(),
        changes: old.changes.take(),
        notebook: old.notebook.take().map(|it| {
            let notes = Vec::from_iter(it.notes.iter().map(|it| (it.0, keep(it.1))));
            let events = it.events;
            Box::new(Notebook { events, notes })
        }),
    };
    let inherited = moved_list(&view.inherited, arena, |it| Inherited {
        by: keep(it.by),
        from: keep(it.from),
        ties: copy_ties(it.ties, arena),
    });
    let inherited = ManuallyDrop::new(inherited);
    let togetherness = match view.togetherness {
        Togetherness::Needed => Togetherness::Needed,
        Togetherness::Unneeded(key) => Togetherness::Unneeded(key.map(keep)),
    };
    like!(view, source, arena, effects, inherited, togetherness)
}

/// The same view, shown to borrow nothing but its arena. It must have [moved](moved_to) there.
pub fn released<'a>(mut view: View<'a, '_>) -> View<'a, 'a> {
    let source = match view.source {
        Source::Log(_) => unreachable!("only the view of a job or a trade moves"),
        Source::Loan(it) => Source::Loan(it),
        Source::Borrowed(it) => Source::Borrowed(it),
    };
    let (arena, effects, togetherness) = (view.arena, view.effects, view.togetherness);
    let inherited = view.inherited;
    like!(view, source, arena, effects, inherited, togetherness)
}
