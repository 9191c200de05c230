//! Some stores end a listing early, and call it complete. So each folder has an object whose name sorts last.

use std::io;

use super::Bucket;

/// Every signed name begins with a hex digit.
const END: &str = "last";
const FOLDERS: [&str; 4] = ["log", "history", "index", "rows"];

/// What a listing that does not show its folder's end leads to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ends {
    /// The end is stored, and must then show.
    Marked,
    /// It fails if the store has the end. One that release 7ee4699c wrote has none.
    Checked,
    /// It counts as it is.
    Ignored,
}

impl Ends {
    pub fn name_in(folder: &str) -> String {
        format!("{folder}/{END}")
    }

    /// [`Bucket::list`], without the end.
    pub async fn list(self, bucket: &impl Bucket, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let (end, mut names) = (Self::name_in(folder), bucket.list(folder, after).await?);
        let must_show = match self {
            _ if names.contains(&end) => false,
            Self::Marked => bucket.put(&end, END.into()).await.map(|()| true)?,
            Self::Checked => bucket.get(&end, None).await?.is_some(),
            Self::Ignored => false,
        };
        if must_show {
            names = bucket.list(folder, after).await?;
            if !names.contains(&end) {
                let cause = format!("its listing of {folder}/ stops short, so it may hide the latest backup");
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, cause));
            }
        }
        names.retain(|name| *name != end);
        Ok(names)
    }

    /// Stores those that the store lacks.
    pub async fn mark_all(bucket: &impl Bucket) -> io::Result<()> {
        for folder in FOLDERS {
            bucket.put(&Self::name_in(folder), END.into()).await?;
        }
        Ok(())
    }
}
