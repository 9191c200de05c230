//! Every reason for which a node wakes when nothing has come.

use tallow_wire::{Time, earliest};

use super::Node;

/// Each row gives a timer its sentence, its name, and the slot that holds its time.
macro_rules! timers {
    (|$node:ident| $($(#[$sentence:meta])+ $name:ident => $slot:expr,)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(super) enum Timer {
            $($(#[$sentence])+ $name,)+
        }

        impl Timer {
            /// A time in the past asks for another round at once.
            fn time(self, $node: &Node) -> Option<Time> {
                match self {
                    $(Self::$name => $slot,)+
                }
            }

            pub fn first(node: &Node) -> Option<Time> {
                earliest([$(Self::$name.time(node),)+])
            }
        }
    };
}

timers! { |node|
    /// A bundle expires or has outcomes to hand over, or a peer is to be told or asked about one.
    Flights => node.switch.deadline(),
    /// A payment or a status may go again, or a caller has waited long enough.
    Payments => node.payments.deadline(),
    /// A link is to be pinged, or its ping has gone unanswered.
    Links => node.links.duty_at(),
    /// The links give back the memory that a burst of kept answers took.
    KeptReplies => node.links.shrink_at(),
    /// A hub is due a batch, a question or a ping, or has left one unanswered.
    Hubs => node.funding.deadline(),
    /// The maker is to price again, or a snapshot is overdue.
    Prices => node.prices.deadline(),
    /// A neighbour is due gossip, or the search has announcements to catch up with.
    Routes => node.routes.deadline(),
    /// The node's own announcement may have changed.
    Announcement => node.announcer.deadline(),
    /// Requests or frames wait for a row of the history, whose arrival causes no round.
    HistoryRows => node.waiting.look_at,
    /// Replies wait for the backup, whose progress causes none either.
    Confirmations => node.confirmations.look_at,
    /// A start has had time to connect, and says who is down.
    Absences => node.absences.as_ref().map(|it| it.due_at),
    /// A removed peer's lanes may have settled.
    RemovedPeers => node.removed.deadline(),
    /// A large change of the settings takes its next turn.
    Application => node.applications.deadline(),
    /// An approved file pays its next rows.
    ApprovedRows => node.next_row_at(),
    /// More of the rejections that an earlier release stored are to be read.
    OldRejections => node.old_rejections.deadline(),
    /// The last round's books have yet to be checked. That wakes only a node with bands or a maker.
    Audit => node.auditor.deadline().filter(|_| !node.settings.bands.is_empty() || node.settings.maker.is_some()),
}

impl Node {
    pub(super) fn is_due(&self, timer: Timer, now: Time) -> bool {
        timer.time(self).is_some_and(|at| at <= now)
    }
}
