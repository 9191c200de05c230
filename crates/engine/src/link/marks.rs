//! When a link takes a bundle ahead of its mark, and how the marks follow.

use tallow_journal::Context;
use tallow_wire::{Time, with_encoded};

use super::{Link, LinkId, Links};
use crate::frame::{BundleId, Features, Frame, Mark, Tail};

const MARKS_PER_FRAME: usize = 1_024;
const MAX_UNHEARD: u32 = 2;

impl Link {
    /// The last page of an `Open` ends any bundle that it does not name. And at a peer that falls behind there is no wait
    /// to save, while marks would double the frames in its queue.
    pub fn takes_early(&self) -> bool {
        self.has(Features::MARKS)
            && !self.is_line_full()
            && self
                .open_connection()
                .is_some_and(|it| it.asking.has_last_page_left && it.unheard_marks < MAX_UNHEARD)
    }

    fn send_marks(&mut self, cx: &mut Context<'_>) {
        if let Some(connection) = self.connection.as_mut().filter(|it| !it.marks.is_empty()) {
            let marks =
                Frame::Marks(std::mem::take(&mut connection.marks), std::mem::take(&mut self.to_forget));
            connection.unheard_marks += 1;
            with_encoded(&marks, |frame| connection.send(cx, frame));
        }
    }
}

impl Links {
    /// On a link that is down, the next `Open` says the same.
    pub fn mark(
        &mut self,
        cx: &mut Context<'_>,
        link: LinkId,
        id: BundleId,
        deadline: Time,
        tail: Option<Tail>,
    ) {
        if !self[link].has(Features::MARKS) {
            return;
        }
        let connection = self[link].connection.as_mut().expect("the link is open");
        connection.marks.push(Mark { id, deadline: connection.on_peer_clock(deadline), tail });
        match connection.marks.len() {
            1 => self.marking.push(link),
            MARKS_PER_FRAME => self[link].send_marks(cx),
            _ => {}
        }
    }

    pub fn send_marks(&mut self, cx: &mut Context<'_>) {
        while let Some(link) = self.marking.pop() {
            self[link].send_marks(cx);
        }
    }
}
