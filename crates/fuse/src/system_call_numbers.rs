//! The numbers of the system calls that a mount treats specially, for native and for 32-bit programs.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CallKind {
    Access,
    AccessAt,
    AddWatch,
    Chown,
    Close,
    Creat,
    Ftruncate,
    /// With pointers of 64 bits.
    IoSubmit,
    Open,
    OpenAt,
    OpenAt2,
    Pwritev2,
    /// With arguments of 64 bits.
    Read {
        is_vectored: bool,
        has_offset: bool,
    },
    Rename,
    /// It connects or sends to an address.
    Send,
    /// Its first argument selects a call on a socket.
    #[cfg(target_arch = "x86_64")]
    SocketCall,
    /// It reads the pages of a file without touching the memory of its process.
    Splice,
    /// The number does not tell what the call does.
    Unknown,
    Other,
}

impl CallKind {
    pub fn from_native_number(number: libc::c_long) -> Self {
        match number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_access => Self::Access,
            libc::SYS_faccessat | libc::SYS_faccessat2 => Self::AccessAt,
            libc::SYS_inotify_add_watch => Self::AddWatch,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_chown | libc::SYS_lchown => Self::Chown,
            libc::SYS_fchown | libc::SYS_fchownat => Self::Chown,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_creat => Self::Creat,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open => Self::Open,
            libc::SYS_openat => Self::OpenAt,
            libc::SYS_openat2 => Self::OpenAt2,
            libc::SYS_pwritev2 => Self::Pwritev2,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_rename | libc::SYS_renameat | libc::SYS_renameat2 => Self::Rename,
            libc::SYS_connect | libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg => Self::Send,
            libc::SYS_close => Self::Close,
            libc::SYS_ftruncate => Self::Ftruncate,
            libc::SYS_read => Self::Read { is_vectored: false, has_offset: false },
            libc::SYS_pread64 => Self::Read { is_vectored: false, has_offset: true },
            libc::SYS_readv => Self::Read { is_vectored: true, has_offset: false },
            libc::SYS_preadv | libc::SYS_preadv2 => Self::Read { is_vectored: true, has_offset: true },
            libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range => Self::Splice,
            libc::SYS_io_submit => Self::IoSubmit,
            libc::SYS_io_uring_enter => Self::Unknown,
            _ => Self::Other,
        }
    }

    /// The numbers are those of `asm/unistd_32.h` and `asm/unistd_x32.h`.
    #[cfg(target_arch = "x86_64")]
    pub fn from_32_bit_number(number: libc::c_long) -> Self {
        const X32_BIT: libc::c_long = 1 << 30;
        match (number & X32_BIT != 0, number & !X32_BIT) {
            (false, 33) => Self::Access,
            (false, 307 | 439) => Self::AccessAt,
            (false, 292) => Self::AddWatch,
            (false, 16 | 95 | 182 | 198 | 207 | 212 | 298) => Self::Chown,
            (false, 6) => Self::Close,
            (false, 8) => Self::Creat,
            (false, 93 | 194) => Self::Ftruncate,
            (false, 5) => Self::Open,
            (false, 295) => Self::OpenAt,
            (false, 437) => Self::OpenAt2,
            (false, 379) | (true, 547) => Self::Pwritev2,
            (false, 38 | 302 | 353) => Self::Rename,
            (false, 345 | 362 | 369 | 370) | (true, 518 | 538) => Self::Send,
            (false, 187 | 239 | 313 | 377) => Self::Splice,
            (false, 102) => Self::SocketCall,
            (false, 248 | 426) | (true, 544) => Self::Unknown,
            (false, _) => Self::Other,
            (true, number) => Self::from_native_number(number),
        }
    }

    /// The numbers are those of ARM's `asm/unistd-eabi.h`.
    #[cfg(not(target_arch = "x86_64"))]
    pub fn from_32_bit_number(number: libc::c_long) -> Self {
        match number {
            _ if !cfg!(target_arch = "aarch64") => Self::Unknown,
            33 => Self::Access,
            334 | 439 => Self::AccessAt,
            317 => Self::AddWatch,
            16 | 95 | 182 | 198 | 207 | 212 | 325 => Self::Chown,
            6 => Self::Close,
            8 => Self::Creat,
            93 | 194 => Self::Ftruncate,
            5 => Self::Open,
            322 => Self::OpenAt,
            437 => Self::OpenAt2,
            393 => Self::Pwritev2,
            38 | 329 | 382 => Self::Rename,
            283 | 290 | 296 | 374 => Self::Send,
            187 | 239 | 340 | 391 => Self::Splice,
            246 | 426 => Self::Unknown,
            _ => Self::Other,
        }
    }
}
