//! Finds out by listings whether the store still has the old history.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::objects::{Anchor, Segment};
use super::shelf::Shelf;
use super::volumes::{Edition, Part, Shelved, Volume};
use super::{BackupError, Bucket};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    /// It lacks some of the edition, so one is made anew from the disk.
    pub lacks_edition: bool,
    /// Of the [relics](Edition::relics), which the disk lacks too.
    pub lost_row_bytes: u64,
    /// It has lost some of the archive just before this.
    pub archive_from: u64,
}

/// What the store lists of an edition.
pub(super) struct Inventory {
    pub stock: Stock,
    pub parts: Vec<Part>,
    /// Or it cannot say, since the edition's own list is gone.
    pub lacks_rows: bool,
}

impl<B: Bucket> Shelf<B> {
    /// There is no `edition` if its own list is lost. Parts that are `spoilt` count as missing.
    pub(super) async fn take_stock(
        &self,
        shelved: Shelved,
        edition: Option<Edition>,
        spoilt: &BTreeSet<Part>,
    ) -> Result<Inventory, BackupError> {
        let mut inventory = match edition {
            None => {
                let stock = Stock { lacks_edition: true, ..Stock::default() };
                Inventory { stock, parts: Vec::new(), lacks_rows: true }
            }
            Some(edition) => self.inventory_of(&edition, spoilt).await?,
        };
        let (mut segments, mut archive_from) = (BTreeSet::new(), shelved.floor.offset);
        // One listing may miss both a segment that is being joined and its pieces.
        for _ in 0..2 {
            if archive_from > 0 {
                segments.append(&mut self.list().await?);
                archive_from = first_leading_to(shelved.floor, &segments);
            }
        }
        inventory.stock.archive_from = archive_from;
        Ok(inventory)
    }

    /// It does not look at the archive.
    async fn inventory_of(
        &self,
        edition: &Edition,
        spoilt: &BTreeSet<Part>,
    ) -> Result<Inventory, BackupError> {
        let mut listed: BTreeSet<Part> = self.list().await?;
        listed.append(&mut self.list_from(Part::LASTING_FOLDER, 0).await?);
        listed.retain(|part| !spoilt.contains(part));
        let lost = edition.relic_parts().filter(|(part, _)| !listed.contains(part));
        let stock = Stock {
            lacks_edition: edition
                .volumes
                .iter()
                .copied()
                .flat_map(Volume::parts)
                .any(|part| !listed.contains(&part)),
            lost_row_bytes: lost.map(|(_, bytes)| bytes).sum(),
            archive_from: 0,
        };
        let (parts, lacking): (Vec<_>, Vec<_>) = edition.parts().partition(|part| listed.contains(part));
        Ok(Inventory { stock, parts, lacks_rows: lacking.iter().any(|part| part.0.is_lasting) })
    }
}

fn first_leading_to(end: Anchor, segments: &BTreeSet<Segment>) -> u64 {
    let mut reached = BTreeSet::from([end]);
    for segment in segments.iter().rev() {
        if reached.contains(&segment.end) {
            reached.insert(segment.start);
        }
    }
    reached.first().unwrap_or(&end).offset
}
