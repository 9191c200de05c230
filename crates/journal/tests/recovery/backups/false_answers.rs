//! A store that fails, denies or garbles what it has, cuts and repeats its listings, and loses or damages objects.

use std::io;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::FutureExt;
use rand::RngExt;
use rand::seq::IteratorRandom;
use tallow_journal::Sizes;
use tallow_journal::backup::{Bucket, Ends, Reader};

use super::{Shared, Site};

/// An object with these bytes is listed, and can never be read.
const UNREADABLE: &str = "unreadable";

pub struct Liar<B>(pub B, pub(super) Rc<Shared>);

impl<B> Liar<B> {
    /// Which of so many lies it tells now, if any.
    fn lie(&self, kinds: usize) -> Option<usize> {
        let (random, chance) = (&mut self.1.world.borrow_mut().random, self.1.lies.get());
        (chance > 0.0 && random.random_bool(chance)).then(|| random.random_range(0..kinds))
    }
}

impl<B: Bucket> Bucket for Liar<B> {
    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let names = self.0.list(folder, after).await?;
        let length = self.lie(2 * names.len() + 1).unwrap_or(names.len());
        Ok(names.into_iter().cycle().take(length).collect())
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        match (self.0.get(name, range).await?, self.lie(3)) {
            (Some(bytes), _) if bytes == UNREADABLE => Err(io::ErrorKind::PermissionDenied.into()),
            (bytes, None) => Ok(bytes),
            (_, Some(0)) => Ok(None),
            (_, Some(1)) => Ok(Some("<html>".into())),
            _ => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.put(name, bytes).await
    }

    async fn delete(&self, name: &str) -> io::Result<()> {
        self.0.delete(name).await
    }
}

/// As the server treats S3.
pub struct Proven<B>(pub B, pub Ends);

impl<B: Bucket> Bucket for Proven<B> {
    fn list(&self, folder: &str, after: &str) -> impl Future<Output = io::Result<Vec<String>>> {
        self.1.list(&self.0, folder, after)
    }

    fn get(&self, name: &str, range: Option<Range<u64>>) -> impl Future<Output = io::Result<Option<Bytes>>> {
        self.0.get(name, range)
    }

    fn put(&self, name: &str, bytes: Bytes) -> impl Future<Output = io::Result<()>> {
        self.0.put(name, bytes)
    }

    fn delete(&self, name: &str) -> impl Future<Output = io::Result<()>> {
        self.0.delete(name)
    }
}

impl Site {
    /// Returns whether a restore went ahead without the operator's word. It must then have all that was promised.
    fn try_restore(&self) -> bool {
        let key = self.world().journals[0].settings.key.clone();
        let bucket = Proven(Liar(self.shared.objects.clone(), self.shared.clone()), Ends::Checked);
        let read = Reader::new(&key, bucket).read_to_memory(Sizes::SMALL).now_or_never().unwrap();
        let Some((_, files)) = read.ok().filter(|(backup, _)| backup.passes_over.is_none()) else {
            return false;
        };
        let (chain, promised) = (self.start_apart(files), self.shared.promised.get());
        assert_eq!(chain.get(..promised), Some(&self.world().journals[0].confirmed[..promised]));
        true
    }
}

#[test]
fn no_false_answer_costs_a_sound_object_or_changes_a_restore() {
    for seed in 0..6 {
        let (mut site, mut seen, mut restores) = (Site::new(seed, 2), Vec::new(), 0);
        let strays = ["log/Icon\r", "history/notes//a.txt"].map(String::from);
        site.shared.objects.borrow_mut().extend(strays.clone().map(|name| (name, Bytes::new())));
        site.shared.failures.set(0.01);
        site.shared.lies.set(0.1);
        for _ in 0..2_000 {
            site.run(1);
            if std::mem::replace(&mut seen, site.names("")) != seen {
                site.expect_whole();
                restores += u32::from(site.try_restore());
            }
        }
        assert!(restores > 5 && strays.iter().all(|name| seen.contains(name)), "seed {seed}: {restores}");
    }
}

#[test]
fn a_spoilt_object_is_mended_and_until_then_no_older_point_passes_for_the_latest() {
    for seed in 0..12 {
        let mut site = Site::new(seed, 2);
        site.shared.lies.set(0.02);
        site.run(800);
        site.world().load = 0.0;
        site.run(300);
        let (whole, objects) = (site.expect_whole(), site.shared.objects.clone());
        let names = site.names(["log", "history"][seed as usize % 2]).into_iter();
        let name =
            names.filter(|name| objects.borrow()[name].len() > 100).choose(&mut site.world().random).unwrap();
        objects.borrow_mut().remove(&name);
        let left = [None, Some("rot"), Some(UNREADABLE)][seed as usize % 3];
        objects.borrow_mut().extend(left.map(|bytes| (name, bytes.into())));
        for _ in 0..60 {
            site.try_restore();
            site.run(100);
        }
        assert_eq!(site.expect_whole(), whole, "seed {seed}");
    }
}
