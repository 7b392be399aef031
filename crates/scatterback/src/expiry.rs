//! Warns before a process's certificates expire.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use x509_parser::pem::Pem;

const DAY: Duration = Duration::from_secs(24 * 3600);
const DAYS_OF_NOTICE: u32 = 30;

/// Of the files of certificates in this folder, the one that is the first to expire.
pub fn earliest(dir: &Path) -> Option<(SystemTime, PathBuf)> {
    let paths = std::fs::read_dir(dir).ok()?.flatten().map(|it| it.path());
    let paths = paths.filter(|path| path.extension().is_some_and(|it| it == "pem"));
    (paths.filter_map(|path| Some((end_of(&path)?, path)))).min()
}

/// An old authority may stand beside its successor, whereas a chain needs all its links.
fn end_of(path: &Path) -> Option<SystemTime> {
    let text = scatterback_runtime::tls::read_text(path).ok()?;
    let pems = Pem::iter_from_buffer(&text).map_while(Result::ok);
    let ends = pems.filter_map(|it| Some(it.parse_x509().ok()?.validity().not_after.timestamp()));
    let end = match path.to_string_lossy().ends_with("-ca.pem") {
        true => ends.max(),
        false => ends.min(),
    };
    Some(UNIX_EPOCH + Duration::from_secs(end?.try_into().ok()?))
}

pub fn warn_if_near(dir: &Path) {
    let soon = SystemTime::now() + DAY * DAYS_OF_NOTICE;
    if let Some((end, file)) = earliest(dir).filter(|it| it.0 < soon) {
        let at = crate::times::rfc3339(end, 0);
        tracing::warn!(?file, %at, "a certificate expires, so renew it");
    }
}

pub fn warn_daily(dir: PathBuf) {
    std::thread::spawn(move || {
        loop {
            warn_if_near(&dir);
            std::thread::sleep(DAY);
        }
    });
}
