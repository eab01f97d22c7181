//! Compares two versions of a file. It reads only the extents that they do not share.

use std::rc::Rc;

use pandofs_runtime::HashSet;

use crate::tree::find_extents;
use crate::{ChunkClient, ChunkError, Manifest};

impl ChunkClient {
    /// Whether each byte of `earlier` that is in no hole has the same value in `later`.
    pub async fn contains_content(self: &Rc<Self>, later: &Manifest, earlier: &Manifest) -> Result<bool, ChunkError> {
        let (suffix_start, suffix) = earlier.get_suffix();
        if self.read_range(later, suffix_start, suffix.len()).await? != suffix {
            return Ok(false);
        }
        for entry in earlier.get_root().iter().filter(|entry| !later.get_root().contains(entry)) {
            let range = entry.start..entry.end;
            let later_extents = HashSet::from_iter(find_extents(self, later.get_root(), &range).await?);
            for extent in find_extents(self, earlier.get_root(), &range).await? {
                let read_extent = |manifest| self.read_range(manifest, extent.start, extent.get_chunk_range().len());
                if !later_extents.contains(&extent) && read_extent(earlier).await? != read_extent(later).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
