//! State that the requests of one connection share.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;

/// One value for each [`crate::Caller::connection_id`], which lasts while a request holds it.
pub struct ConnectionMap<T>(Mutex<HashMap<u64, Weak<T>>>);

impl<T> Default for ConnectionMap<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> ConnectionMap<T> {
    /// Returns `None` if no request of `connection_id` holds a value.
    pub fn get(&self, connection_id: u64) -> Option<Arc<T>> {
        self.0.lock().get(&connection_id)?.upgrade()
    }

    /// Calls `create_value` if no request of `connection_id` holds a value.
    pub fn get_or_create(
        &self,
        connection_id: u64,
        create_value: impl FnOnce() -> Arc<T>,
    ) -> Arc<T> {
        let mut values = self.0.lock();
        if let Some(value) = values.get(&connection_id).and_then(Weak::upgrade) {
            return value;
        }
        let value = create_value();
        values.retain(|_, value| value.strong_count() > 0);
        values.insert(connection_id, Arc::downgrade(&value));
        value
    }
}
