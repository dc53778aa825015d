//! Rotates the secret of the provider's TLS session tickets, in memory and in its file.

use std::{
    collections::BTreeSet,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use livetier_http::{SharedTicketer, TicketSecret};
use livetier_node::{Config, Durability, NodeContext, read_text_file, replace_file};
use parking_lot::Mutex;

const ROTATION_INTERVAL: Duration = Duration::from_secs(10);
/// A generated file holds only a seed, which is the secret of this hour: 2026-01-01T00:00Z.
const SEED_HOUR: u64 = 490_896;
const MIN_SEED_LENGTH: usize = 16;
/// The first word of a file that an edge has rotated. The hour and the secret follow.
const FORMAT_VERSION: &str = "2";

/// Returns the ticketer that the edges of this provider share, or `None` if the host has no ticket
/// key. A failed rotation is a warning in the node's status.
pub fn start_rotation(context: &NodeContext) -> Option<Arc<SharedTicketer>> {
    let path = (context.config()).ticket_key_path(context.node().provider.as_deref()?);
    let path = Some(path).filter(|path| path.exists())?;
    let (ticketer, warning) = (Arc::<SharedTicketer>::default(), Arc::new(Mutex::new(None)));
    let rotate_once = {
        let (ticketer, warning) = (ticketer.clone(), warning.clone());
        move || {
            let error = rotate_file(&path, &ticketer, SystemTime::now()).err();
            *warning.lock() = error.map(|error| {
                format!(
                    "cannot rotate the TLS ticket key in {}: {error:#}",
                    path.display()
                )
            });
        }
    };
    context.add_status_source(move |status| status.warnings.extend(warning.lock().clone()));
    rotate_once();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(ROTATION_INTERVAL).await;
            let _ = tokio::task::spawn_blocking(rotate_once.clone()).await;
        }
    });
    Some(ticketer)
}

/// Erases the secrets of expired tickets from each provider's file, so that no copy brings them back.
pub fn advance_ticket_keys(config: &Config) -> Result<()> {
    let providers = BTreeSet::from_iter(config.iter_providers());
    providers.into_iter().try_for_each(|provider| {
        let path = config.ticket_key_path(provider);
        advance_file(&path, SystemTime::now())
            .with_context(|| format!("cannot rotate the TLS ticket key in {}", path.display()))
    })
}

/// Keeps a file that was current an hour ago, so that two consecutive calls give the same file.
/// Replaces one that a wrong clock has advanced beyond `now`, because a secret cannot go back.
fn advance_file(path: &Path, now: SystemTime) -> Result<()> {
    let (stored, ticketer) = (
        parse_secret(&read_text_file(path)?)?,
        SharedTicketer::default(),
    );
    let hour = to_hour(now)?;
    if stored.hour > hour {
        let seed: [u8; 32] = rand::random();
        return write_secret(
            path,
            &TicketSecret::from_seed(hour.saturating_sub(1), &seed),
        );
    }
    if ticketer.rotate_keys(stored.clone(), now - Duration::from_secs(3600)) == stored {
        return Ok(());
    }
    rotate_file(path, &ticketer, now)
}

/// Installs the keys for `now`, and erases from the file the secrets of expired tickets.
fn rotate_file(path: &Path, ticketer: &SharedTicketer, now: SystemTime) -> Result<()> {
    let stored = parse_secret(&read_text_file(path)?)?;
    let secret = ticketer.rotate_keys(stored.clone(), now);
    if secret != stored {
        write_secret(path, &secret)?;
    }
    let hour = to_hour(now)?;
    ensure!(
        secret.hour <= hour,
        "it begins in {} hours, so no session resumes; correct the clock, or run `livetier init` and distribute the file again",
        secret.hour - hour
    );
    Ok(())
}

fn to_hour(time: SystemTime) -> Result<u64> {
    Ok(time.duration_since(SystemTime::UNIX_EPOCH)?.as_secs() / 3600)
}

fn write_secret(path: &Path, secret: &TicketSecret) -> Result<()> {
    let encoded = BASE64_STANDARD.encode(secret.bytes);
    let text = format!("{FORMAT_VERSION} {} {encoded}\n", secret.hour);
    replace_file(path, &[text.as_bytes()], Durability::Synced)
        .context("its directory must be writable")
}

fn parse_secret(text: &str) -> Result<TicketSecret> {
    match Vec::from_iter(text.split_whitespace())[..] {
        [seed] if seed.len() >= MIN_SEED_LENGTH => {
            Ok(TicketSecret::from_seed(SEED_HOUR, seed.as_bytes()))
        }
        [FORMAT_VERSION, hour, encoded] => Ok(TicketSecret {
            hour: hour.parse().context("invalid hour")?,
            bytes: (BASE64_STANDARD.decode(encoded).ok())
                .and_then(|bytes| bytes.try_into().ok())
                .context("the secret must be 32 bytes in Base64")?,
        }),
        _ => bail!(
            "expected a seed of at least {MIN_SEED_LENGTH} characters, or `{FORMAT_VERSION} HOUR SECRET`"
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_that_a_wrong_clock_has_advanced_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a.ticket.key");
        std::fs::write(&path, "00112233445566778899aabbccddeeff").unwrap();
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs((SEED_HOUR + 100) * 3600);
        advance_file(&path, now + Duration::from_secs(72 * 3600)).unwrap();
        advance_file(&path, now).unwrap();
        let replaced = read_text_file(&path).unwrap();
        advance_file(&path, now).unwrap();
        rotate_file(&path, &SharedTicketer::default(), now).unwrap();
        assert_eq!(read_text_file(&path).unwrap(), replaced);
    }

    #[test]
    fn generated_seed_is_erased_and_every_rotation_schedule_gives_the_same_file() {
        let seed = "00112233445566778899aabbccddeeff0011223344556677";
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a.ticket.key");
        let texts = [&[100][..], &[10, 50, 100]].map(|hours| {
            std::fs::write(&path, format!("\u{feff}{seed}\r\n")).unwrap();
            for hour in hours {
                let now = SystemTime::UNIX_EPOCH + Duration::from_secs((SEED_HOUR + hour) * 3600);
                rotate_file(&path, &SharedTicketer::default(), now).unwrap();
            }
            read_text_file(&path).unwrap()
        });
        assert_eq!(texts[0], texts[1]);
        assert_eq!(parse_secret(&texts[0]).unwrap().hour, SEED_HOUR + 94);
        let earlier = SystemTime::UNIX_EPOCH + Duration::from_secs(SEED_HOUR * 3600);
        let error = rotate_file(&path, &SharedTicketer::default(), earlier).unwrap_err();
        assert!(error.to_string().contains("begins in 94 hours"));
        assert!(parse_secret("").is_err() && parse_secret("2 1 AAAA").is_err());
    }
}
