//! Secrets on disk.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, ensure};
use data_encoding::HEXLOWER;
use tallow_wire::SecretKey;
use tempfile::NamedTempFile;

const PREFIX: &str = "tallow-key-1:";

pub fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a random generator");
    bytes
}

/// For a command that makes folders for the process, which runs as the owner of `file`.
pub fn check_owner(file: &Path) -> anyhow::Result<()> {
    let owner = file.metadata().with_context(|| format!("cannot read {}", file.display()))?.uid();
    anyhow::ensure!(
        owner == rustix::process::geteuid().as_raw(),
        "run this as the user who owns {}, or the process could not read its data",
        file.display()
    );
    Ok(())
}

pub fn read_key(path: &Path) -> anyhow::Result<SecretKey> {
    let shown = path.display();
    let text = super::read_text(path).with_context(|| format!("cannot read the key file {shown}"))?;
    let mode = fs::metadata(path)?.permissions().mode();
    ensure!(mode & 0o077 == 0, "other users may read the key file {shown}: run `chmod 600 {shown}`");
    let seed = text
        .trim()
        .strip_prefix(PREFIX)
        .and_then(|hex| HEXLOWER.decode(hex.as_bytes()).ok()?.try_into().ok());
    seed.map(SecretKey::from_seed).with_context(|| format!("{shown} is not a Tallow key file"))
}

/// Never replaces another key: money is held in its name.
pub fn write_key(path: &Path, key: &SecretKey) -> anyhow::Result<()> {
    if path.exists() {
        ensure!(read_key(path)?.public() == key.public(), "{} already holds another key", path.display());
        return Ok(());
    }
    write_private(path, format!("{PREFIX}{}\n", HEXLOWER.encode(key.seed())))
}

/// Replaces the file whole and durably, with mode 0600 and the same owner, and makes its folder if need be.
pub fn write_private(path: &Path, text: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let write = || {
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        fs::create_dir_all(folder)?;
        let mut file = NamedTempFile::new_in(folder)?;
        // Only root may give a file away, and a service must still be able to read the config that root has edited.
        if let Ok(old) = fs::metadata(&path) {
            fchown(&file, Some(old.uid()), Some(old.gid())).ok();
        }
        file.write_all(text.as_ref())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_file_is_private_and_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let (path, key) = (folder.path().join("key"), SecretKey::from_seed([1; 32]));
        write_key(&path, &key).unwrap();
        assert!(write_key(&path, &SecretKey::from_seed([2; 32])).is_err());
        assert_eq!(read_key(&path).unwrap().public(), key.public());

        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(read_key(&path).unwrap_err().to_string().contains("chmod 600"));
    }
}
