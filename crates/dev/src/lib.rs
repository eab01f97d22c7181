//! The local cluster launcher and WAN emulator.
