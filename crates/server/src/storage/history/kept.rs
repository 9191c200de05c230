//! The rows that stay on the disk when their neighbours leave, because the logic may want them unasked.
//!
//! A file has a table of their offsets, each with its place in the file, and then the rows.

use std::cmp::Ordering;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::row::{Row, random};
use super::stored::replace_file;

/// An offset, a place and a length.
type Line = [[u8; 8]; 3];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Kept {
    /// Of the stretch of rows that they are from.
    pub end: u64,
    /// Of its volume.
    pub name: u64,
    pub bytes: u64,
    count: u64,
}

impl Kept {
    pub fn file_name(&self) -> String {
        format!("kept-{}", self.end)
    }

    pub fn write(folder: &Path, end: u64, rows: &[(u64, Vec<u8>)]) -> io::Result<Self> {
        let (mut bytes, mut place) = (Vec::new(), rows.len() * size_of::<Line>());
        for (offset, row) in rows {
            bytes.extend([*offset, place as u64, row.len() as u64].map(u64::to_le_bytes).as_flattened());
            place += row.len();
        }
        rows.iter().for_each(|(_, row)| bytes.extend(row));
        let kept = Self { end, name: random(), bytes: bytes.len() as u64, count: rows.len() as u64 };
        if kept.bytes > 0 {
            replace_file(folder, &kept.file_name(), &bytes)?;
        }
        Ok(kept)
    }

    /// The store has them too, so whatever goes wrong here is a miss.
    pub fn find(&self, folder: &Path, offset: u64) -> Option<Vec<u8>> {
        let (file, mut among) = (File::open(folder.join(self.file_name())).ok()?, 0..self.count);
        while !among.is_empty() {
            let (middle, mut line) = (among.start.midpoint(among.end), Line::default());
            file.read_exact_at(line.as_flattened_mut(), middle * size_of::<Line>() as u64).ok()?;
            let [found, place, length] = line.map(u64::from_le_bytes);
            match found.cmp(&offset) {
                Ordering::Less => among.start = middle + 1,
                Ordering::Greater => among.end = middle,
                Ordering::Equal => {
                    let mut row = vec![0; Row::LARGEST_BYTES.min(length as usize)];
                    return file.read_exact_at(&mut row, place).ok().map(|()| row);
                }
            }
        }
        None
    }
}
