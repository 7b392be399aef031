//! The users file, and `scatterback add-user`.
//!
//! ```toml
//! [game]
//! role = "read-write"
//! password-sha256 = "9f86d0…"
//!
//! [reports]
//! role = "read-only"
//! password-file = "/run/secrets/reports"
//! ```

use crate::private::write_private;
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use scatterback_commands::{PasswordHash, Role, User};
use scatterback_runtime::Live;
use scatterback_runtime::tls::read_secret;
use std::path::{Path, PathBuf};

/// The hash is fast and guesses are not slowed, so nothing but its length protects a password.
const PASSWORD_BYTES_MIN: usize = 16;

#[derive(Args)]
pub struct Flags {
    /// The new user. A client that gives only a password is the user "default"
    name: String,
    /// What the user may do. Only an admin may use CONFIG SET and FLUSHALL
    #[arg(long, value_parser = PossibleValuesParser::new(Role::ALL.map(Role::name)).try_map(|it| role(&it)))]
    role: Role,
    /// The file to add the user to, with a hash of the password. Nodes notice when it changes
    #[arg(long, value_name = "FILE")]
    users_file: PathBuf,
    /// A new file to write the password to, for the application
    #[arg(long, value_name = "FILE")]
    password_file: PathBuf,
}

pub fn run(flags: &Flags) -> Result<()> {
    add(
        &flags.users_file,
        &flags.name,
        flags.role,
        &flags.password_file,
    )?;
    println!(
        "Added {}, whose password is in {}.",
        flags.name,
        flags.password_file.display()
    );
    Ok(())
}

pub fn add(users_file: &Path, name: &str, role: Role, password_file: &Path) -> Result<()> {
    check_name(name)?;
    ensure!(
        users_file != password_file,
        "the users and the password need a file each"
    );
    ensure!(
        !password_file.exists(),
        "{} exists already",
        password_file.display()
    );
    let text = if users_file.exists() {
        String::from_utf8(read_secret(users_file)?)? + "\n"
    } else {
        String::new()
    };
    ensure!(
        !parse(&text)?.contains_key(name),
        "{} has a user {name} already",
        users_file.display()
    );

    write_new_password(password_file)?;
    let text = text + &entry(name, role, &read_password(password_file)?);
    // A password without its user would only be in the way of the next try.
    write_private(users_file, text).inspect_err(|_| drop(std::fs::remove_file(password_file)))
}

/// This user's part of a users file. Its password is the file of its name in `passwords`, which is
/// made if it is missing.
pub fn entry_for(name: &str, its_role: &str, passwords: &Path) -> Result<String> {
    check_name(name)?;
    let (its_role, path) = (role(its_role)?, passwords.join(name));
    if !path.exists() {
        write_new_password(&path)?;
    }
    Ok(entry(name, its_role, &read_long_password(&path)?))
}

fn check_name(name: &str) -> Result<()> {
    let is_fit = |character: char| character.is_ascii_alphanumeric() || "-_".contains(character);
    ensure!(
        !name.is_empty() && name.chars().all(is_fit),
        "a name is made of letters, digits, - and _"
    );
    Ok(())
}

fn write_new_password(path: &Path) -> Result<()> {
    let mut random = [0; 24];
    getrandom::fill(&mut random)?;
    write_private(path, format!("{}\n", hex::encode(random)))
}

fn read_long_password(path: &Path) -> Result<Vec<u8>> {
    let password = read_password(path)?;
    ensure!(
        password.len() >= PASSWORD_BYTES_MIN,
        "a password needs {PASSWORD_BYTES_MIN} characters"
    );
    Ok(password)
}

fn entry(name: &str, role: Role, password: &[u8]) -> String {
    let (role, hash) = (role.name(), hex::encode(PasswordHash::of(password).0));
    format!("[{name}]\nrole = \"{role}\"\npassword-sha256 = \"{hash}\"\n")
}

/// The users as the file, and the password files that it names, have them from now on. Each
/// change is also shown to `apply`.
pub fn follow(path: &Path, apply: impl Fn(&Vec<User>) + Send + 'static) -> Result<Live<Vec<User>>> {
    let (looked_at, loaded) = (path.to_owned(), path.to_owned());
    let look = move || load(&looked_at).map_err(|error| format!("{error:#}"));
    Live::following("the users", look, move || load(&loaded), apply)
}

/// No error quotes the file, where someone may have put a password by mistake.
pub fn load(path: &Path) -> Result<Vec<User>> {
    let text = read_secret(path)?;
    let load = || {
        let table = parse(str::from_utf8(&text)?)?;
        ensure!(!table.is_empty(), "it has no users");
        let folder = path.parent().unwrap_or(path);
        table
            .iter()
            .map(|(name, fields)| user(name, fields, folder).with_context(|| format!("[{name}]")))
            .collect()
    };
    load().with_context(|| format!("cannot use {}", path.display()))
}

/// Spaces and line breaks at the end are not part of it. Others would be, unseen, so they are refused.
pub fn read_password(path: &Path) -> Result<Vec<u8>> {
    let password = read_secret(path)?.trim_ascii_end().to_vec();
    let (text, path) = (String::from_utf8_lossy(&password), path.display());
    ensure!(
        !text.contains(['\n', '\r']),
        "{path} has several lines: leave only the password in it"
    );
    ensure!(
        text.trim() == text,
        "the password in {path} begins or ends with a space: take that out"
    );
    Ok(password)
}

fn parse(text: &str) -> Result<toml::Table> {
    text.parse().map_err(|error: toml::de::Error| {
        let line = text
            .bytes()
            .take(error.span().unwrap_or_default().start)
            .filter(|&byte| byte == b'\n')
            .count();
        anyhow!("line {} of the users file is not TOML", line + 1)
    })
}

fn user(name: &str, fields: &toml::Value, folder: &Path) -> Result<User> {
    let (mut its_role, mut passwords) = (None, Vec::new());
    for (key, value) in fields.as_table().context("a user must be a table")? {
        let value = value
            .as_str()
            .with_context(|| format!("{key} must be a string"))?;
        match key.as_str() {
            "role" => its_role = Some(role(value)?),
            "password-sha256" => {
                let hash = hex::FromHex::from_hex(value).ok();
                passwords.push(PasswordHash(
                    hash.context("password-sha256 must be 64 hex digits")?,
                ));
            }
            "password-file" => {
                let password = read_long_password(&folder.join(value))?;
                passwords.push(PasswordHash::of(&password));
            }
            _ => bail!(
                "unknown key {key}: a user has a role, and a password-sha256 or a password-file"
            ),
        }
    }
    let [password] = passwords
        .try_into()
        .ok()
        .context("give one of password-sha256 and password-file")?;
    Ok(User {
        name: name.into(),
        role: its_role.context("it has no role")?,
        password,
    })
}

fn role(word: &str) -> Result<Role> {
    let role = Role::ALL.into_iter().find(|role| role.name() == word);
    role.context("a role is read-only, read-write or admin")
}
