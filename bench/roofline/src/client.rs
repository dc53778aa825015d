//! Clients that decrypt and authenticate every record, and then send their next request.

use std::{
    io::{ErrorKind, Read, Write},
    os::fd::AsRawFd,
};

use anyhow::{Context, Result};
use aws_lc_rs::aead::Aad;
use mio::{Events, Interest, Poll, Token, unix::SourceFd};

use crate::workload::{RECORD_BYTES, REQUEST_BYTES, TAG_BYTES, Viewer};

struct Client {
    viewer: Viewer,
    interval: usize,
    /// The plaintext bytes of this interval's response that are still to come.
    remaining_bytes: usize,
    partial_record: Vec<u8>,
}

/// Runs until the server has closed every connection.
pub fn receive_responses(viewers: Vec<Viewer>) -> Result<()> {
    let mut poll = Poll::new()?;
    let mut clients = Vec::new();
    for viewer in viewers {
        viewer.socket.set_nonblocking(true)?;
        poll.registry().register(
            &mut SourceFd(&viewer.socket.as_raw_fd()),
            Token(clients.len()),
            Interest::READABLE,
        )?;
        let mut client = Client {
            viewer,
            interval: 0,
            remaining_bytes: 0,
            partial_record: Vec::new(),
        };
        client.send_request()?;
        clients.push(Some(client));
    }
    let (mut events, mut buffer) = (Events::with_capacity(256), vec![0; 256 << 10]);
    let mut open_count = clients.len();
    while open_count > 0 {
        match poll.poll(&mut events, None) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => result?,
        }
        for event in &events {
            let slot = &mut clients[event.token().0];
            if let Some(client) = slot
                && !client.read_records(&mut buffer)?
            {
                *slot = None;
                open_count -= 1;
            }
        }
    }
    Ok(())
}

impl Client {
    /// Reads until the socket is empty. Returns whether it is still open.
    fn read_records(&mut self, buffer: &mut [u8]) -> Result<bool> {
        loop {
            let offset = self.partial_record.len();
            let length = match self.viewer.socket.read(&mut buffer[offset..]) {
                Ok(0) => return Ok(false),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(true),
                result => offset + result?,
            };
            buffer[..offset].copy_from_slice(&self.partial_record);
            let mut input = &mut buffer[..length];
            while let Some(record) =
                input.split_off_mut(..self.remaining_bytes.min(RECORD_BYTES) + TAG_BYTES)
            {
                let nonce = self.viewer.advance_nonce();
                let plaintext = self
                    .viewer
                    .key
                    .open_in_place(nonce, Aad::empty(), record)
                    .context("a record failed authentication")?;
                self.remaining_bytes -= plaintext.len();
                if self.remaining_bytes == 0 {
                    self.interval += 1;
                    self.send_request()?;
                }
            }
            input.clone_into(&mut self.partial_record);
        }
    }

    fn send_request(&mut self) -> Result<()> {
        self.remaining_bytes = self.viewer.get_response_size(self.interval);
        Ok(self.viewer.socket.write_all(&[0; REQUEST_BYTES])?)
    }
}
