//! A first-in, first-out queue in which a client has one turn at most.

use scatterback_protocol::machine::ClientId;
use std::collections::VecDeque;

#[derive(Default)]
pub struct ClientQueue {
    /// Removing a client leaves its item here, so an item counts only if the client's flag is set.
    items: VecDeque<ClientId>,
    /// There is a flag for each [`ClientId`].
    is_queued: Vec<bool>,
}

impl ClientQueue {
    /// The items in order, including those that [`Self::pop`] will find to be stale.
    pub fn items(&self) -> impl ExactSizeIterator<Item = ClientId> {
        self.items.iter().copied()
    }

    #[inline]
    pub fn contains(&self, client: ClientId) -> bool {
        self.is_queued.get(client.0) == Some(&true)
    }

    /// Does nothing if the client is queued already.
    #[inline]
    pub fn push(&mut self, client: ClientId) {
        if self.is_queued.len() <= client.0 {
            self.is_queued.resize(client.0 + 1, false);
        }
        if !std::mem::replace(&mut self.is_queued[client.0], true) {
            self.items.push_back(client);
        }
    }

    /// Takes the first item, and says whether it counts.
    #[inline]
    pub fn pop(&mut self) -> Option<(ClientId, bool)> {
        let client = self.items.pop_front()?;
        Some((client, std::mem::take(&mut self.is_queued[client.0])))
    }

    /// The same for the last item, once the stale ones at the front are gone.
    pub fn pop_newest(&mut self) -> Option<(ClientId, bool)> {
        if !self.contains(*self.items.front()?) {
            return self.pop();
        }
        let client = self.items.pop_back()?;
        Some((client, std::mem::take(&mut self.is_queued[client.0])))
    }

    pub fn remove(&mut self, client: ClientId) {
        if let Some(is_queued) = self.is_queued.get_mut(client.0) {
            *is_queued = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_has_one_turn_however_often_it_is_pushed_or_removed() {
        let mut queue = ClientQueue::default();
        for client in [3, 1, 3, 2] {
            queue.push(ClientId(client));
        }
        queue.remove(ClientId(1));
        queue.remove(ClientId(2));
        queue.push(ClientId(2));
        let turns = std::iter::from_fn(|| queue.pop()).filter(|&(_, counts)| counts);
        assert!(turns.map(|(client, _)| client.0).eq([3, 2]));
    }
}
