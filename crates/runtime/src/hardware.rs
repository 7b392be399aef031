//! What the kernel shows of the machine and the disk under a node.

use scatterback_protocol::checksum::checksum;
use scatterback_protocol::map::provenance::Stamp;
use std::fs::{self, read_to_string};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// Where a disk or a partition has its serial number, under its folder in `/sys`.
const SERIALS: [&str; 6] = [
    "serial",
    "wwid",
    "device/wwid",
    "../serial",
    "../wwid",
    "../device/wwid",
];

/// Whether the kernel shows that it runs on a machine of its own. Only x86 processors say so, and sandboxes
/// with kernels of their own hide the firmware's tables. `root` is `/`.
pub fn is_bare_metal(root: &Path) -> bool {
    let processors = read_to_string(root.join("proc/cpuinfo")).unwrap_or_default();
    let flags = processors.lines().find(|it| it.starts_with("flags"));
    flags.is_some_and(|it| !it.contains(" hypervisor")) && root.join("sys/class/dmi/id").exists()
}

/// It changes if the folder is copied, by files or by blocks, or its disk is given to another machine
/// (rule: copies-are-not-originals). `root` is `/`.
pub fn stamp(root: &Path, folder: &Path, boot_id: u64) -> io::Result<Stamp> {
    let folder = fs::metadata(folder)?;
    let (major, minor) = (
        rustix::fs::major(folder.dev()),
        rustix::fs::minor(folder.dev()),
    );
    let disk = root.join(format!("sys/dev/block/{major}:{minor}"));
    let made = folder
        .created()
        .ok()
        .and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let mut marks = vec![format!(
        "{} {}",
        folder.ino(),
        made.unwrap_or_default().as_nanos()
    )];
    marks.extend(
        SERIALS
            .iter()
            .filter_map(|it| read_to_string(disk.join(it)).ok()),
    );
    let machine = marks_of_machine(root);
    Ok(Stamp {
        folder: checksum(marks.concat().as_bytes()),
        machine: match machine.is_empty() {
            true => checksum(&boot_id.to_le_bytes()),
            false => checksum(machine.concat().as_bytes()),
        },
        is_of_one_boot: machine.is_empty(),
    })
}

/// Its UUID, which only root may read, and the addresses that its network cards were made with.
fn marks_of_machine(root: &Path) -> Vec<String> {
    let cards = fs::read_dir(root.join("sys/class/net"))
        .into_iter()
        .flatten()
        .flatten();
    let is_built_in = |card: &Path| {
        card.join("device").exists()
            && read_to_string(card.join("addr_assign_type")).is_ok_and(|it| it.trim() == "0")
    };
    let files = (cards.map(|it| it.path()).filter(|it| is_built_in(it)))
        .map(|it| it.join("address"))
        .chain([root.join("sys/class/dmi/id/product_uuid")]);
    let mut marks = Vec::from_iter(files.filter_map(|it| read_to_string(it).ok()));
    marks.sort();
    marks
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(root: &Path, file: &str, text: &str) {
        let path = root.join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }

    #[test]
    fn only_a_kernel_that_shows_bare_metal_is_no_guest() {
        for (processors, has_tables, expected) in [
            ("flags\t: fpu sse2\n", true, true),
            ("flags\t: fpu hypervisor sse2\n", true, false),
            ("flags\t: fpu sse2\n", false, false),
            ("Features\t: fp asimd\n", true, false),
        ] {
            let root = tempfile::tempdir().unwrap();
            write(root.path(), "proc/cpuinfo", processors);
            if has_tables {
                write(root.path(), "sys/class/dmi/id/sys_vendor", "");
            }
            assert_eq!(is_bare_metal(root.path()), expected, "{processors}");
        }
    }

    #[test]
    fn a_stamp_outlasts_a_reboot_but_not_a_copy() {
        let [root, folder, copy] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let (root, folder) = (root.path(), folder.path());
        let at = |boot_id| stamp(root, folder, boot_id).unwrap();
        write(root, "sys/class/net/veth/address", "02:01");
        write(root, "sys/class/net/veth/addr_assign_type", "0\n");
        assert!(at(1).is_of_one_boot && at(1) != at(2));

        write(root, "sys/class/net/eth0/device/vendor", "");
        write(root, "sys/class/net/eth0/addr_assign_type", "0\n");
        write(root, "sys/class/net/eth0/address", "0a:01");
        let first = at(1);
        write(folder, "a replica", "");
        assert_eq!(at(2), first);
        assert_ne!(stamp(root, copy.path(), 1).unwrap().folder, first.folder);

        write(root, "sys/class/net/eth0/address", "0a:02");
        assert_ne!(at(2).machine, first.machine);
        let device = fs::metadata(folder).unwrap().dev();
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        write(
            root,
            &format!("sys/dev/block/{major}:{minor}/serial"),
            "vol-2",
        );
        assert_ne!(at(2).folder, first.folder);
    }
}
