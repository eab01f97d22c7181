//! Chooses the last complete content for a file whose current data is unavailable.
//!
//! The candidates are the file's own versions, and those of the files that had one of its paths before it. Versions without data
//! are passed over, because a truncation is usually the first step of the write that is incomplete.

use std::collections::BTreeSet;
use std::time::Duration;

use super::history::Version;
use super::{CompleteVersion, Facts, History, PathIndex, Planned};
use crate::IncompleteFile;

/// A mount commits the output of a running program at least every 5 s, so an older version was a result of its own.
const MAX_FRAGMENT_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Fallback {
    /// What the path has last held in full.
    pub content: Option<CompleteVersion>,
    /// Further versions that can be the one that the user needs: any can be a fragment of the incomplete version, or
    /// belong to another file.
    pub alternatives: Vec<CompleteVersion>,
}

#[derive(Clone, Copy)]
struct Candidate<'a> {
    version: &'a Version,
    /// When its file left the path. `None` for a version of the incomplete file itself.
    left_at: Option<u64>,
}

/// Whether a complete version is only the start of a longer output.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fragment {
    Excluded,
    Possible,
    /// It was continued within [`MAX_FRAGMENT_TIME`], to at least twice its bytes.
    Probable,
}

struct Planner<'a> {
    history: &'a History,
    facts: &'a Facts,
    file: &'a IncompleteFile,
    /// These go from the newest to the oldest.
    own: Vec<Candidate<'a>>,
    by_path: Vec<Vec<Candidate<'a>>>,
}

pub(crate) fn plan_fallback(
    history: &History,
    index: &PathIndex,
    file: &IncompleteFile,
    facts: &Facts,
) -> Planned<Fallback> {
    // Earlier content at the path of a tag belongs to another tag.
    if file.attributes.is_immutable() {
        return Ok(Fallback::default());
    }
    let mut own = history.list_versions(file.list_own_inodes());
    own.retain(|version| !version.is_live() && version.timestamp != file.version);
    // A conflict copy has lost to a newer version, which is a fallback only if no older one is.
    own.sort_by_key(|version| version.timestamp > file.version);
    let own = own.into_iter().map(|version| Candidate { version, left_at: None }).collect();
    let planner = Planner { history, facts, file, own, by_path: list_path_candidates(history, index, file) };
    let (mut candidates, mut manifests) = (planner.choose_candidates()?, BTreeSet::new());
    candidates.retain(|candidate| manifests.insert(candidate.version.manifest.to_bytes()));
    let mut versions = candidates.into_iter().map(|Candidate { version, left_at }| CompleteVersion {
        manifest: version.manifest.clone(),
        mtime: version.mtime,
        ownership: history.derive_ownership(version, version.get_end().min(left_at.unwrap_or(u64::MAX)), file),
    });
    Ok(Fallback { content: versions.next(), alternatives: versions.collect() })
}

fn list_path_candidates<'a>(history: &'a History, index: &PathIndex, file: &IncompleteFile) -> Vec<Vec<Candidate<'a>>> {
    let (mut by_path, mut known) = (Vec::new(), BTreeSet::new());
    for path in history.list_paths(file.list_own_inodes()) {
        // A writer's own former path is often a temporary name, whose earlier files are unrelated results.
        let may_be_temporary = path.ended_by == Some(file.version.origin);
        let mut candidates = Vec::new();
        for occupant in index.list_occupants(&path) {
            if file.list_own_inodes().all(|inode| inode != occupant.inode)
                && (!may_be_temporary || occupant.deleted_at <= path.until)
                && known.insert(occupant)
            {
                let versions = history.list_versions([occupant.inode]).into_iter();
                let versions = versions.filter(|version| version.timestamp.time <= occupant.until);
                candidates.extend(versions.map(|version| Candidate { version, left_at: Some(occupant.until) }));
            }
        }
        by_path.push(candidates);
    }
    by_path
}

impl<'a> Planner<'a> {
    /// The content, followed by its alternatives.
    fn choose_candidates(&self) -> Planned<Vec<Candidate<'a>>> {
        let mut formers = Vec::new();
        for candidates in &self.by_path {
            formers.extend(self.find_complete(candidates)?.map(|(candidate, _)| candidate));
        }
        let Some((own, older)) = self.find_complete(&self.own)? else {
            let content = formers.first().map(|&former| self.skip_fragments(former)).transpose()?;
            return Ok(content.into_iter().chain(formers).collect());
        };
        let newest_former = formers.first().copied();
        // A file that was replaced before `own` was overwritten had a complete successor.
        formers.retain(|former| former.left_at >= Some(own.version.get_end()));
        if let Some((&replaced, others)) = formers.split_first() {
            return Ok([&[self.skip_fragments(replaced)?, own], others].concat());
        }
        let fragment = self.assess_fragment(own);
        if fragment == Fragment::Excluded {
            return Ok(vec![own]);
        }
        let rewritten = self.find_rewritten_version(own, older)?.or(newest_former);
        Ok(match rewritten.map(|rewritten| self.skip_fragments(rewritten)).transpose()? {
            Some(rewritten) if fragment == Fragment::Probable => vec![rewritten, own],
            rewritten => [own].into_iter().chain(rewritten).collect(),
        })
    }

    /// The first complete one of `candidates`, and those after it.
    fn find_complete<'c>(
        &self,
        candidates: &'c [Candidate<'a>],
    ) -> Planned<Option<(Candidate<'a>, &'c [Candidate<'a>])>> {
        let index = self.facts.find_complete(candidates.iter().map(|candidate| &candidate.version.manifest))?;
        Ok(index.map(|index| (candidates[index], &candidates[index + 1..])))
    }

    /// The first complete one of `older` that is not an earlier stage of `newest`.
    fn find_rewritten_version(&self, newest: Candidate, mut older: &[Candidate<'a>]) -> Planned<Option<Candidate<'a>>> {
        while let Some((candidate, rest)) = self.find_complete(older)? {
            if !self.facts.is_earlier_stage(&candidate.version.manifest, &newest.version.manifest)? {
                return Ok(Some(candidate));
            }
            older = rest;
        }
        Ok(None)
    }

    /// A tool that is run again during a backlog leaves one fragment for each run. Returns `first` if all are fragments.
    fn skip_fragments(&self, first: Candidate<'a>) -> Planned<Candidate<'a>> {
        // A version is a candidate once for each path that it has had.
        let (mut current, mut keys) = (first, BTreeSet::new());
        let mut all = Vec::from_iter(self.own.iter().chain(self.by_path.iter().flatten()).copied());
        all.retain(|each| keys.insert((each.version.inode, each.version.timestamp)));
        while self.assess_fragment(current) == Fragment::Probable {
            let older = all.rsplit(|each| std::ptr::eq(each.version, current.version)).next().unwrap_or_default();
            let Some(rewritten) = self.find_rewritten_version(current, older)? else { return Ok(first) };
            current = rewritten;
        }
        Ok(current)
    }

    fn assess_fragment(&self, Candidate { version, left_at }: Candidate) -> Fragment {
        let versions = match left_at {
            Some(_) => self.history.list_versions([version.inode]),
            None => self
                .history
                .list_versions(self.file.list_own_inodes())
                .into_iter()
                .filter(|each| !each.is_live())
                .collect(),
        };
        let later = versions.into_iter().rev().filter(|each| each.timestamp > version.timestamp);
        let successors =
            Vec::from_iter(later.map(|each| &each.manifest).chain(left_at.is_none().then_some(&self.file.manifest)));
        let is_extended = successors.first().map_or(Some(false), |next| next.shares_content(&version.manifest));
        let rewrite = successors.windows(2).position(|pair| pair[1].shares_content(pair[0]) == Some(false));
        let output = rewrite.map(|index| &successors[index]).or(successors.last());
        let lifetime = Duration::from_nanos(version.get_end().saturating_sub(version.timestamp.time));
        let byte_count = version.manifest.get_allocated_bytes();
        if is_extended == Some(true)
            && lifetime < MAX_FRAGMENT_TIME
            && output.is_some_and(|output| 2 * byte_count <= output.get_allocated_bytes())
        {
            Fragment::Probable
        } else if is_extended != Some(false) && byte_count < self.file.manifest.get_allocated_bytes() {
            Fragment::Possible
        } else {
            Fragment::Excluded
        }
    }
}
