//! The changes to one table during an interval, divided into sections by the first byte of the key.
//!
//! A read indexes only the sections that it touches. The checkpoint thread indexes the others.

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock, Mutex, OnceLock};

use bytes::Bytes;

use crate::index::Kind;
use crate::section::{Base, DeltaCombiner, LowerReader, Section, WRITE_OVERHEAD_BYTES, get_or_compute};
use crate::{Change, KeyHead, KeyRange};

/// A scan of a sealed layer folds up to this many keys for itself alone. For more, it copies their sections.
const MAX_SCAN_FOLD_COUNT: usize = 16;
const POISON_MESSAGE: &str = "no thread panicked while indexing";

/// The indexed sections of a layer that overlap some key range, in ascending key order.
pub(crate) struct LayerView<'a> {
    /// Every row below the layer is deleted.
    pub is_cleared: bool,
    pub sections: Vec<&'a Section>,
}

impl<'a> LayerView<'a> {
    pub fn iter_changes(&self, range: &KeyRange) -> impl Iterator<Item = Change<'a>> + use<'a> {
        Vec::from_iter(self.sections.iter().map(|section| section.iter_changes(range))).into_iter().flatten()
    }
}

/// The net changes of `layers`, which are oldest first, in `range` and in ascending key order.
pub(crate) fn merge_layers<'a>(
    layers: &[&LayerView<'a>],
    range: &KeyRange,
) -> impl Iterator<Item = Change<'a>> + use<'a> {
    let changes = layers.iter().map(|layer| layer.iter_changes(range));
    let mut cursors = Vec::from_iter(changes.filter_map(|mut changes| Some((changes.next()?, changes))));
    std::iter::from_fn(move || {
        if let [(change, changes)] = &mut cursors[..] {
            return Some(match changes.next() {
                Some(next) => std::mem::replace(change, next),
                None => cursors.remove(0).0,
            });
        }
        // Of equal keys, this is the oldest.
        let (first_index, &(mut result, _)) = cursors.iter().enumerate().min_by_key(|(_, (change, _))| change.key)?;
        let mut index = 0;
        cursors.retain_mut(|(change, changes)| {
            index += 1;
            if index - 1 != first_index && change.key != result.key {
                return true;
            }
            result.value = change.value;
            changes.next().map(|next| *change = next).is_some()
        });
        Some(result)
    })
}

pub(crate) fn get_tag_range(range: &KeyRange) -> RangeInclusive<u8> {
    let last_tag = match range.end.as_deref() {
        None => u8::MAX,
        Some([]) => 0,
        Some([tag]) => tag.saturating_sub(1),
        Some([tag, ..]) => *tag,
    };
    range.start.first().copied().unwrap_or(0)..=last_tag
}

/// Sections by tag.
#[derive(Clone)]
struct Sections<S> {
    /// Ascending.
    tags: Vec<u8>,
    sections: Vec<S>,
}

impl<S> Default for Sections<S> {
    fn default() -> Self {
        Self { tags: Vec::new(), sections: Vec::new() }
    }
}

impl<S> Sections<S> {
    #[inline]
    fn find_index(&self, tag: u8) -> Option<usize> {
        self.tags.iter().position(|&each| each == tag)
    }

    fn find_indexes(&self, range: &KeyRange) -> std::ops::Range<usize> {
        let tags = get_tag_range(range);
        let start = self.tags.partition_point(|tag| tag < tags.start());
        start..self.tags.partition_point(|tag| tag <= tags.end()).max(start)
    }
}

/// A layer that accepts writes.
#[derive(Default)]
pub(crate) struct Layer {
    is_cleared: bool,
    sections: Sections<Section>,
    byte_count: usize,
}

impl Layer {
    pub fn new_cleared() -> Self {
        Self { is_cleared: true, byte_count: WRITE_OVERHEAD_BYTES, ..Self::default() }
    }

    pub fn is_cleared(&self) -> bool {
        self.is_cleared
    }

    pub fn is_empty(&self) -> bool {
        !self.is_cleared && self.sections.tags.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    #[inline]
    pub fn append_write(&mut self, kind: Kind, key: &[u8], value: &[u8]) {
        let head = KeyHead::new(key);
        let index = self.sections.find_index(head.get_tag()).unwrap_or_else(|| {
            let Sections { tags, sections } = &mut self.sections;
            let index = tags.partition_point(|&tag| tag < head.get_tag());
            tags.insert(index, head.get_tag());
            sections.insert(index, Section::default());
            index
        });
        let freed_bytes = self.sections.sections[index].append_write(head, kind, key, value);
        self.byte_count = self.byte_count + WRITE_OVERHEAD_BYTES + key.len() + value.len() - freed_bytes;
    }

    /// Stores `value`, or deletes the row if it is `None`.
    pub fn append_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.append_write(if value.is_some() { Kind::Put } else { Kind::Delete }, key, value.unwrap_or_default());
    }

    /// Indexes a section, and lets `fold` fold some of its deltas.
    #[inline]
    fn index_section(
        &mut self,
        index: usize,
        combiner: Option<DeltaCombiner>,
        lower: LowerReader,
        fold: impl FnOnce(&mut Section, &Base) -> usize,
    ) {
        let (section, base) = (&mut self.sections.sections[index], &Base::new(combiner, self.is_cleared, lower));
        if !section.is_indexed() {
            self.byte_count += section.update_index(base, true);
        }
        self.byte_count += fold(section, base);
    }

    /// Prepares [`Self::get`] for the keys with `head`.
    pub fn index_key(&mut self, head: KeyHead, combiner: Option<DeltaCombiner>, lower: LowerReader) {
        if let Some(index) = self.sections.find_index(head.get_tag()) {
            self.index_section(index, combiner, lower, |section, base| section.fold_key(head, base));
        }
    }

    /// Prepares [`Self::get_view`] for `range`.
    pub fn index_range(&mut self, range: &KeyRange, combiner: Option<DeltaCombiner>, lower: LowerReader) {
        for index in self.sections.find_indexes(range) {
            self.index_section(index, combiner, lower, |section, base| section.fold_range(range, base));
        }
    }

    /// Prepares all reads of a layer that has neither deltas nor insertions.
    pub fn index_rows(&mut self) {
        self.index_range(&KeyRange::all(), None, &|_| unreachable!("puts and deletions read no row"));
    }

    /// Whether indexing `range` only continues what reads have started.
    pub fn was_read(&self, range: &KeyRange) -> bool {
        self.sections.sections[self.sections.find_indexes(range)].iter().all(Section::was_read)
    }

    /// `None` if the answer is below this layer, and `Some(None)` if the row is deleted.
    pub fn get(&self, head: KeyHead, key: &[u8]) -> Option<Option<&[u8]>> {
        let section = self.sections.find_index(head.get_tag()).map(|index| &self.sections.sections[index]);
        section.and_then(|section| section.get(head, key)).or(self.is_cleared.then_some(None))
    }

    pub fn get_view(&self, range: &KeyRange) -> LayerView<'_> {
        let sections = self.sections.sections[self.sections.find_indexes(range)].iter().collect();
        LayerView { is_cleared: self.is_cleared, sections }
    }

    /// Adds the changes of `newer` in `range`, without relying on what is below this layer.
    pub fn append_layer(&mut self, newer: &LayerView, range: &KeyRange) {
        if newer.is_cleared {
            *self = Self::new_cleared();
        }
        newer.iter_changes(range).for_each(|change| self.append_row(change.key, change.value));
        self.index_rows();
    }

    /// Adds the writes of `newer`, which is not cleared, and lies directly above this layer.
    pub fn append_writes(&mut self, newer: &Self) {
        let writes = newer.sections.sections.iter().flat_map(Section::iter_writes);
        writes.for_each(|(kind, key, value)| self.append_write(kind, key, value));
    }

    pub fn freeze(self, combiner: Option<DeltaCombiner>, expects_reads: bool) -> FrozenLayer {
        let freeze_section = |section| FrozenSection { unindexed: Mutex::new(section), ..FrozenSection::default() };
        let Sections { tags, sections } = self.sections;
        let sections = Sections { tags, sections: sections.into_iter().map(freeze_section).collect() };
        FrozenLayer { is_cleared: self.is_cleared, sections, combiner, expects_reads, byte_count: self.byte_count }
    }
}

/// A layer that is filled at its first use, and whose sections are then taken out one by one.
pub(crate) type LazyLayer = LazyLock<Mutex<Layer>, Box<dyn FnOnce() -> Mutex<Layer> + Send>>;

/// The first thread that needs the section indexes it.
#[derive(Default)]
struct FrozenSection {
    unindexed: Mutex<Section>,
    /// If set, it replaces `unindexed` by the section with this tag.
    source: Option<(u8, Arc<LazyLayer>)>,
    indexed: OnceLock<Section>,
    /// Only for a view that includes deferred deltas of `indexed`. Point reads do not wait for it.
    folded: OnceLock<Section>,
}

impl FrozenSection {
    /// Other readers wait while it indexes, so it folds deltas only if it `may_fold` and the section has never been read.
    fn get_indexed(&self, base: &Base, may_fold: bool) -> &Section {
        self.indexed.get_or_init(|| {
            let mut section = match &self.source {
                None => std::mem::take(&mut *self.unindexed.lock().expect(POISON_MESSAGE)),
                Some((tag, layer)) => {
                    let sections = &mut layer.lock().expect(POISON_MESSAGE).sections;
                    let index = sections.find_index(*tag).expect("the source has the section");
                    std::mem::take(&mut sections.sections[index])
                }
            };
            section.update_index(base, !may_fold || section.was_read());
            section
        })
    }

    /// An indexed section that has no deferred deltas in `range`.
    fn get_folded(&self, range: &KeyRange, base: &Base, expects_reads: bool) -> &Section {
        let indexed = self.get_indexed(base, !expects_reads);
        match indexed.find_deferred_head(range) {
            Some(_) => get_or_compute(&self.folded, || indexed.copy_folded(base)),
            None => indexed,
        }
    }
}

/// A sealed layer. All its deltas are folded before the engine receives it.
pub(crate) struct FrozenLayer {
    is_cleared: bool,
    pub byte_count: usize,
    sections: Sections<FrozenSection>,
    combiner: Option<DeltaCombiner>,
    /// Whether point reads are likely to arrive while a checkpoint folds the deltas.
    expects_reads: bool,
}

impl FrozenLayer {
    /// `sources` has the tag of each section, and the layer that will have it.
    pub fn from_sources(
        mut sources: Vec<(u8, Arc<LazyLayer>)>,
        byte_count: usize,
        combiner: Option<DeltaCombiner>,
        expects_reads: bool,
    ) -> Self {
        sources.sort_by_key(|&(tag, _)| tag);
        let create_section = |source: (u8, _)| (source.0, FrozenSection { source: Some(source), ..Default::default() });
        let (tags, sections) = sources.into_iter().map(create_section).unzip();
        Self { is_cleared: false, byte_count, sections: Sections { tags, sections }, combiner, expects_reads }
    }

    pub fn can_unfreeze(&self) -> bool {
        self.sections.sections.iter().all(|section| section.source.is_none())
    }

    pub fn is_indexed(&self, range: &KeyRange) -> bool {
        self.sections.sections[self.sections.find_indexes(range)].iter().all(|section| section.indexed.get().is_some())
    }

    /// Afterwards, no read of `range` makes another thread wait.
    pub fn index_range(&self, range: &KeyRange, lower: LowerReader) {
        let base = &Base::new(self.combiner, self.is_cleared, lower);
        for section in &self.sections.sections[self.sections.find_indexes(range)] {
            section.get_indexed(base, false);
        }
    }

    /// Like [`Layer::get`].
    pub fn get(&self, key: &[u8], lower: LowerReader) -> Option<Option<Bytes>> {
        let (head, base) = (KeyHead::new(key), &Base::new(self.combiner, self.is_cleared, lower));
        let answer = self.sections.find_index(head.get_tag()).and_then(|index| {
            let section = self.sections.sections[index].get_indexed(base, false);
            let get_indexed = || Some(section.get(head, key)?.map(Bytes::copy_from_slice));
            section.evaluate_deferred(head, key, base).or_else(get_indexed)
        });
        answer.or(self.is_cleared.then_some(None))
    }

    pub fn get_view(&self, range: &KeyRange, lower: LowerReader) -> LayerView<'_> {
        let base = &Base::new(self.combiner, self.is_cleared, lower);
        let sections = &self.sections.sections[self.sections.find_indexes(range)];
        let sections = sections.iter().map(|section| section.get_folded(range, base, self.expects_reads)).collect();
        LayerView { is_cleared: self.is_cleared, sections }
    }

    /// Like [`Self::get_view`], but the results of deltas can instead be in a second layer, above the view.
    pub fn get_scan_views(&self, range: &KeyRange, lower: LowerReader) -> (LayerView<'_>, Option<Layer>) {
        let base = &Base::new(self.combiner, self.is_cleared, lower);
        let sections = &self.sections.sections[self.sections.find_indexes(range)];
        let sections = Vec::from_iter(sections.iter().map(|section| section.get_indexed(base, false)));
        let keys = sections.iter().flat_map(|section| section.iter_deferred_keys(range));
        let keys = Vec::from_iter(keys.take(MAX_SCAN_FOLD_COUNT + 1));
        if keys.len() > MAX_SCAN_FOLD_COUNT {
            return (self.get_view(range, lower), None);
        }
        let mut folded = Layer::default();
        keys.iter().for_each(|key| folded.append_row(key, self.get(key, lower).flatten().as_deref()));
        folded.index_rows();
        (LayerView { is_cleared: self.is_cleared, sections }, (!keys.is_empty()).then_some(folded))
    }

    /// Reverses [`Layer::freeze`].
    pub fn unfreeze(self) -> Layer {
        let unfreeze_section = |FrozenSection { unindexed, indexed, .. }| {
            indexed.into_inner().unwrap_or_else(|| unindexed.into_inner().expect(POISON_MESSAGE))
        };
        let Sections { tags, sections } = self.sections;
        let sections = Sections { tags, sections: sections.into_iter().map(unfreeze_section).collect() };
        Layer { is_cleared: self.is_cleared, sections, byte_count: self.byte_count }
    }
}
