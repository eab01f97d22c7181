//! Finds the last complete content of a file whose current data is unavailable, in the sites' displacements.
//!
//! That content can be an earlier version of the same inode, or belong to another file that had the same path.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use pandofs_chunks::Manifest;
use pandofs_client::Error;
use pandofs_protocol::DisplacedVersion;
use pandofs_transport::SiteId;

use crate::AdminClient;
use crate::displacements::History;
use crate::incomplete_files::IncompleteFile;
use crate::occupants::Occupant;

const PROBE_CONCURRENCY: usize = 32;
/// A mount commits the output of a running program at least every 5 s, so an older version was a result of its own.
const MAX_FRAGMENT_TIME: Duration = Duration::from_secs(10);

/// Content of which some site holds all data.
#[derive(Clone, Debug)]
pub(crate) struct CompleteVersion {
    pub version: DisplacedVersion,
    pub manifest: Manifest,
    /// `None` for a version of the file itself.
    pub former_occupant: Option<Occupant>,
    /// It was last below other directories than the file is now, or their access or that of its former file has changed
    /// since. It may have been made private, so only its owner gets it.
    pub is_relocated: bool,
}

#[derive(Default)]
pub(crate) struct Fallback {
    /// What the path has last held in full.
    pub content: Option<CompleteVersion>,
    /// Further versions that can be the one that the user needs: any can be a fragment of the incomplete version, or
    /// belong to another file.
    pub alternatives: Vec<CompleteVersion>,
}

impl Fallback {
    fn new(content: CompleteVersion, candidates: impl IntoIterator<Item = CompleteVersion>) -> Self {
        let mut alternatives = Vec::<CompleteVersion>::new();
        for candidate in candidates {
            if alternatives.iter().chain([&content]).all(|known| known.manifest != candidate.manifest) {
                alternatives.push(candidate);
            }
        }
        Self { content: Some(content), alternatives }
    }
}

impl History {
    /// When `complete` was displaced, and the later versions of its inode, from the oldest.
    fn list_successors(&self, file: &IncompleteFile, complete: &CompleteVersion) -> (u64, Vec<Manifest>) {
        let versions = match complete.former_occupant {
            Some(occupant) => self.list_versions([occupant.inode]),
            None => self.list_versions(file.list_own_inodes()),
        };
        let index = versions.iter().position(|(version, _)| *version == complete.version);
        let index = index.expect("a candidate is in the history");
        let later = versions[..index].iter().rev().filter_map(|(each, _)| Manifest::decode(each.manifest.clone()).ok());
        (versions[index].1, later.chain(complete.former_occupant.is_none().then(|| file.manifest.clone())).collect())
    }

    fn assess_fragment(&self, file: &IncompleteFile, complete: &CompleteVersion) -> Fragment {
        let (displaced_at, successors) = self.list_successors(file, complete);
        let is_extended = successors.first().map_or(Some(false), |next| next.shares_content(&complete.manifest));
        let rewrite = successors.windows(2).position(|pair| pair[1].shares_content(&pair[0]) == Some(false));
        let output = rewrite.map(|index| &successors[index]).or(successors.last());
        let lifetime = Duration::from_nanos(displaced_at.saturating_sub(complete.version.timestamp.time));
        let byte_count = complete.manifest.get_allocated_bytes();
        if is_extended == Some(true)
            && lifetime < MAX_FRAGMENT_TIME
            && output.is_some_and(|output| 2 * byte_count <= output.get_allocated_bytes())
        {
            Fragment::Probable
        } else if is_extended != Some(false) && byte_count < file.manifest.get_allocated_bytes() {
            Fragment::Possible
        } else {
            Fragment::Excluded
        }
    }
}

/// Whether a complete version is only the start of a longer output.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fragment {
    Excluded,
    Possible,
    /// It was continued within [`MAX_FRAGMENT_TIME`], to at least twice its bytes.
    Probable,
}

impl AdminClient {
    /// Considers the versions that one of `holders` has in full. Those without data are passed over, because a truncation
    /// is usually the first step of the write that is incomplete.
    pub(crate) async fn find_fallback(
        &self,
        file: &IncompleteFile,
        history: &History,
        holders: &[SiteId],
    ) -> Result<Fallback, Error> {
        let mut own_versions = history.list_versions(file.list_own_inodes());
        // A conflict copy has lost to a newer version, which is a fallback only if no older one is.
        own_versions.sort_by_key(|(version, _)| version.timestamp > file.version);
        let candidates = own_versions
            .iter()
            .map(|(version, time)| (version, None, history.has_moved(file, file.list_own_inodes(), *time)));
        let own = pin!(self.list_complete_versions(candidates.clone(), holders)).try_next().await?;

        let occupants = &history.occupants[&file.inode];
        let list_candidates = |&occupant: &Occupant| {
            let versions = history.list_versions([occupant.inode]).into_iter();
            versions.filter(move |(version, _)| version.timestamp.time <= occupant.until).map(move |(version, time)| {
                let is_relocated = occupant.is_in_former_directory
                    || occupant.is_in_private_directory
                    || occupant.ownership.is_some_and(|ownership| ownership != version.ownership)
                    || history.has_ownership_changed(occupant.inode, version, *time)
                    || history.has_moved(file, [occupant.inode], *time)
                    || history.has_access_changed(file, occupant.until);
                (version, Some(occupant), is_relocated)
            })
        };
        let former_versions = occupants.iter().flatten().flat_map(list_candidates);
        let mut formers = Vec::new();
        for path_occupants in occupants {
            let candidates = path_occupants.iter().flat_map(list_candidates);
            formers.extend(pin!(self.list_complete_versions(candidates, holders)).try_next().await?);
        }
        let former = formers.first().cloned();

        // A tool that is run again during a backlog leaves one fragment for each run.
        let skip_fragments = async |first: CompleteVersion| {
            let mut current = first.clone();
            // A version is a candidate once for each path that it has had. The files of a group commit share a timestamp.
            let mut keys = BTreeSet::new();
            let mut versions = Vec::from_iter(candidates.clone().chain(former_versions.clone()));
            versions.retain(|(version, ..)| keys.insert((version.timestamp, &version.manifest)));
            while history.assess_fragment(file, &current) == Fragment::Probable {
                let older = versions.iter().copied().skip_while(|(version, ..)| **version != current.version).skip(1);
                let Some(version) = self.find_rewritten_version(&current, older, holders).await? else {
                    return Ok(first);
                };
                current = version;
            }
            Ok::<_, Error>(current)
        };
        let Some(own) = own else {
            let Some(former) = former else { return Ok(Fallback::default()) };
            return Ok(Fallback::new(skip_fragments(former).await?, formers));
        };

        let index = own_versions.iter().position(|(version, _)| *version == own.version).unwrap_or(0);
        let fragment = history.assess_fragment(file, &own);
        // A file that was replaced before `own` was overwritten had a complete successor.
        formers.retain(|former| former.former_occupant.is_some_and(|occupant| own_versions[index].1 <= occupant.until));
        if let Some(replaced) = formers.first().cloned() {
            return Ok(Fallback::new(
                skip_fragments(replaced).await?,
                [own].into_iter().chain(formers.into_iter().skip(1)),
            ));
        }
        if fragment == Fragment::Excluded {
            return Ok(Fallback::new(own, None));
        }
        let rewritten = self.find_rewritten_version(&own, candidates.clone().skip(index + 1), holders).await?;
        Ok(match OptionFuture::from(rewritten.or(former).map(&skip_fragments)).await.transpose()? {
            Some(rewritten) if fragment == Fragment::Probable => Fallback::new(rewritten, Some(own)),
            rewritten => Fallback::new(own, rewritten),
        })
    }

    /// The newest complete one of the older `candidates` that is not an earlier stage of `newest`.
    async fn find_rewritten_version<'a>(
        &'a self,
        newest: &CompleteVersion,
        candidates: impl Iterator<Item = (&'a DisplacedVersion, Option<Occupant>, bool)> + 'a,
        holders: &'a [SiteId],
    ) -> Result<Option<CompleteVersion>, Error> {
        let mut versions = pin!(self.list_complete_versions(candidates, holders));
        while let Some(version) = versions.try_next().await? {
            if !self.is_earlier_stage(&version.manifest, &newest.manifest).await? {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }

    /// Whether `later` is `earlier` with bytes appended, or with holes filled.
    pub(crate) async fn is_earlier_stage(&self, earlier: &Manifest, later: &Manifest) -> Result<bool, Error> {
        let size = earlier.get_size();
        let has_grown = (size, earlier.get_allocated_bytes()) < (later.get_size(), later.get_allocated_bytes());
        Ok(has_grown && self.get_chunk_client().contains_content(later, earlier).await?)
    }

    /// Each candidate has the fields of a [`CompleteVersion`].
    fn list_complete_versions<'a>(
        &'a self,
        candidates: impl Iterator<Item = (&'a DisplacedVersion, Option<Occupant>, bool)> + 'a,
        holders: &'a [SiteId],
    ) -> impl Stream<Item = Result<CompleteVersion, Error>> + 'a {
        let check_version = move |(version, former_occupant, is_relocated): (&'a DisplacedVersion, _, _)| async move {
            let manifest = Manifest::decode(version.manifest.clone())?;
            let is_lost = self.get_chunk_client().is_content_lost(&manifest, holders).await?;
            Ok((!is_lost).then(|| CompleteVersion {
                version: version.clone(),
                manifest,
                former_occupant,
                is_relocated,
            }))
        };
        let user = self.get_credentials();
        let candidates = candidates.filter(move |(version, _, is_relocated)| {
            !is_relocated || user.is_root() || user.uid == version.ownership.uid
        });
        let results = stream::iter(candidates).map(check_version).buffered(PROBE_CONCURRENCY);
        results.try_filter_map(async |version| Ok(version))
    }
}
