//! mimalloc behind a small per-thread cache that reuses the most recently freed block of each size first.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page, by which time it has left the CPU's
//! caches (journal/local-call-cost.md).
//!
//! Invariant: a block with a size class is always allocated from and freed to mimalloc with the layout of that class,
//! so any cached block of a class can serve any request of it, on any thread.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// The difference between the sizes of two adjacent classes, and the alignment of their blocks.
const CLASS_STEP: usize = 16;
const CLASS_COUNT: usize = 64;
/// Bounds the cache of a thread to about 1 MiB.
const BLOCKS_PER_CLASS: usize = 32;

struct FreeBlocks {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; BLOCKS_PER_CLASS],
}

struct ThreadCache([FreeBlocks; CLASS_COUNT]);

thread_local! {
    static CACHE: ThreadCache = const {
        ThreadCache([const { FreeBlocks { count: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] } }; _])
    };
}

impl FreeBlocks {
    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        self.count.set(self.count.get().checked_sub(1)?);
        Some(self.blocks.get(self.count.get())?.get())
    }

    /// `None` if the list is full.
    #[inline]
    fn push_block(&self, block: *mut u8) -> Option<()> {
        self.blocks.get(self.count.get())?.set(block);
        self.count.set(self.count.get() + 1);
        Some(())
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (class, free) in self.0.iter().enumerate() {
            while let Some(block) = free.pop_block() {
                // SAFETY: the cache owns `block`, which has the layout of `class`.
                unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
            }
        }
    }
}

#[inline]
fn find_class(size: usize, alignment: usize) -> Option<usize> {
    Some(size.wrapping_sub(1) / CLASS_STEP).filter(|&class| class < CLASS_COUNT && alignment <= CLASS_STEP)
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked((class + 1) * CLASS_STEP, CLASS_STEP) }
}

/// The layout with which mimalloc knows a block of `layout`.
#[inline]
fn round_layout(layout: Layout) -> Layout {
    find_class(layout.size(), layout.align()).map_or(layout, get_class_layout)
}

pub struct CachingAllocator;

// SAFETY: each method keeps the module's invariant, and a cached block has no other owner. `try_with` fails once the
// thread's cache is destroyed, and then mimalloc is used directly.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let pop_block = |class: usize| CACHE.try_with(|cache| cache.0[class].pop_block()).ok()?;
        let cached = find_class(layout.size(), layout.align()).and_then(pop_block);
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(round_layout(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let push_block = |class: usize| CACHE.try_with(|cache| cache.0[class].push_block(block)).ok()?;
        if find_class(layout.size(), layout.align()).and_then(push_block).is_none() {
            unsafe { MiMalloc.dealloc(block, round_layout(layout)) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(round_layout(layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        match [layout.size(), new_size].map(|size| find_class(size, layout.align())) {
            [None, None] => unsafe { MiMalloc.realloc(block, layout, new_size) },
            [class, new_class] if class == new_class => block,
            _ => unsafe {
                let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                if !new_block.is_null() {
                    ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    /// The test binary uses [`super::CachingAllocator`] for these vectors.
    #[test]
    fn contents_survive_resizing_across_classes_and_threads() {
        let create_vectors = || {
            let mut vectors: Vec<Vec<u8>> = (0..1100).map(|length| vec![length as u8; length]).collect();
            for (length, vector) in vectors.iter_mut().enumerate() {
                vector.reserve_exact(length % 40);
                vector.truncate(length / 2);
                vector.shrink_to_fit();
            }
            vectors
        };
        for vectors in [thread::spawn(create_vectors).join().unwrap(), create_vectors()] {
            assert!(vectors.iter().enumerate().all(|(length, vector)| *vector == vec![length as u8; length / 2]));
        }
    }

    #[test]
    fn freed_block_is_reused_first_and_only_with_its_alignment() {
        #[repr(align(64))]
        struct Aligned(#[expect(dead_code)] [u8; 64]);

        let block = std::hint::black_box(Box::new([1u8; 64]));
        let address = block.as_ptr().addr();
        drop(block);
        let aligned = std::hint::black_box(Box::new(Aligned([0; 64])));
        assert_eq!((&raw const *aligned).addr() % 64, 0);
        let reused = std::hint::black_box(Box::new([2u8; 60]));
        assert_eq!(reused.as_ptr().addr(), address);
    }
}
