//! Tells keys and stored passwords by their names and by their contents.

use std::path::Path;

/// How much of a file is searched for a key.
pub const HEAD_BYTES: u64 = 16 << 10;

/// All that is in them counts as a key.
pub const FOLDERS: [&str; 7] =
    [".ssh", ".gnupg", ".aws", ".azure", ".kube", ".docker", ".password-store"];
const FILES: [&str; 8] = [
    ".netrc",
    ".pgpass",
    ".git-credentials",
    ".pypirc",
    ".npmrc",
    ".s3cfg",
    ".boto",
    ".vault-token",
];
const SSH_KEYS: [&str; 6] =
    ["id_rsa", "id_dsa", "id_ecdsa", "id_ecdsa_sk", "id_ed25519", "id_ed25519_sk"];
/// Binary stores of keys. Files that end in `.pem` or `.key` are often something else, so their contents decide.
const EXTENSIONS: [&str; 5] = ["p12", "pfx", "ppk", "keytab", "kdbx"];

/// The ends of the lines that open a private key.
const OPENINGS: [&[u8]; 2] = [b"PRIVATE KEY-----", b"PRIVATE KEY BLOCK-----"];
/// Code that handles keys has those lines too, but no line of Base64 as long as this after them.
const LEAST_BODY_BYTES: usize = 40;
/// Headers, such as those of an encrypted key, may come between.
const MOST_HEADER_BYTES: usize = 160;

pub fn is_named_as_key(path: &Path) -> bool {
    let Some(name) = path.file_name() else { return false };
    let has_extension = path.extension().is_some_and(|own| EXTENSIONS.iter().any(|it| own == *it));
    // This is asked of each folder on each path, so the one test that reads the whole path comes last.
    FOLDERS.iter().chain(&FILES).any(|it| name == *it)
        || (has_extension || SSH_KEYS.iter().any(|it| name == *it)) && !is_in_key_folder(path)
}

/// Whoever names such a folder means the keys in it.
pub fn is_in_key_folder(path: &Path) -> bool {
    path.parent().into_iter().flatten().any(|name| FOLDERS.iter().any(|it| name == *it))
}

/// Whether the start of a file holds a private key in PEM, as it is or within JSON.
pub fn is_key(head: &[u8]) -> bool {
    // Thousands of files are searched, and few have so much as the dashes.
    let are_dashes = |at: usize| head[at..].iter().filter(|&&it| it != 0).take(5).eq(b"-----");
    if head.starts_with(b"\x7fELF") || !memchr::memchr_iter(b'-', head).any(are_dashes) {
        return false;
    }
    // PowerShell saves text as UTF-16, in which PEM has a zero beside each byte.
    let head = &Vec::from_iter(head.iter().copied().filter(|&byte| byte != 0));
    let is_base64 = |byte: &u8| byte.is_ascii_alphanumeric() || b"+/".contains(byte);
    let has_body = |rest: &[u8]| {
        let near = &rest[..rest.len().min(MOST_HEADER_BYTES + LEAST_BODY_BYTES)];
        near.split(|byte| !is_base64(byte)).any(|run| run.len() >= LEAST_BODY_BYTES)
    };
    let mut rests = OPENINGS.iter().flat_map(|opening| {
        memchr::memmem::find_iter(head, opening).map(|at| &head[at + opening.len()..])
    });
    rests.any(has_body)
}
