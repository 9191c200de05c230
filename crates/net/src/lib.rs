//! Framed TLS connections with pinned keys.
