//! What the planner knows of file data. If it needs more, it returns questions, and runs again with their answers.

use std::collections::BTreeMap;

use bytes::Bytes;
use pandofs_chunks::Manifest;

/// The versions whose data one run of the planner asks for.
const MAX_PROBE_COUNT: usize = 32;

/// The fields are encoded manifests.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Question {
    /// Whether the sites hold all data.
    IsComplete(Bytes),
    /// Whether each byte of `earlier` that is in no hole has the same value in `later`.
    Contains { later: Bytes, earlier: Bytes },
}

pub(crate) type Planned<T> = Result<T, Vec<Question>>;

#[derive(Default)]
pub(crate) struct Facts(BTreeMap<Question, bool>);

impl Facts {
    pub fn add_answer(&mut self, question: Question, answer: bool) {
        self.0.insert(question, answer);
    }

    fn get_answer(&self, question: Question) -> Planned<bool> {
        self.0.get(&question).copied().ok_or_else(|| vec![question])
    }

    pub(super) fn is_complete(&self, manifest: &Manifest) -> Planned<bool> {
        Ok(!manifest.has_chunks() || self.get_answer(Question::IsComplete(manifest.to_bytes()))?)
    }

    /// The index of the first of `manifests` that is complete.
    pub(super) fn find_complete<'a>(&self, manifests: impl Iterator<Item = &'a Manifest>) -> Planned<Option<usize>> {
        let mut results = manifests.map(|manifest| self.is_complete(manifest)).enumerate();
        match results.find(|(_, result)| *result != Ok(false)) {
            Some((_, Err(mut questions))) => {
                questions.extend(results.take(MAX_PROBE_COUNT - 1).filter_map(|(_, result)| result.err()).flatten());
                Err(questions)
            }
            found => Ok(found.map(|(index, _)| index)),
        }
    }

    /// Whether `later` is `earlier` with bytes appended, or with holes filled. Both must be complete.
    pub(super) fn is_earlier_stage(&self, earlier: &Manifest, later: &Manifest) -> Planned<bool> {
        let [earlier_size, later_size] = [earlier, later].map(|each| (each.get_size(), each.get_allocated_bytes()));
        Ok(earlier_size < later_size
            && self.get_answer(Question::Contains { later: later.to_bytes(), earlier: earlier.to_bytes() })?)
    }
}
