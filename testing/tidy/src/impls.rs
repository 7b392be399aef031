//! No type's methods may be spread over many files. Any of those files could change any field, so
//! none could be understood alone.

use crate::Tree;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use syn::{Item, Type};

const FILES_MAX: usize = 2;

/// By a type's name, some files.
type Files<'a> = BTreeMap<String, BTreeSet<&'a Path>>;

pub fn check(tree: &Tree) -> Vec<String> {
    let (mut definitions, mut impls) = (Files::new(), Files::new());
    for (path, text) in tree.files("rs") {
        let file = syn::parse_file(text).unwrap_or_else(|error| panic!("{path:?}: {error}"));
        collect(path, &file.items, &mut definitions, &mut impls);
    }
    let mut by_type = BTreeMap::<_, Vec<_>>::new();
    for (name, files) in &impls {
        for &file in files {
            // Of several types with one name, a block belongs to the one that is defined nearest.
            let homes = definitions.get(name).into_iter().flatten();
            let home = homes.max_by_key(|home| common_depth(home, file));
            by_type.entry((name, home)).or_default().push(file);
        }
    }
    by_type.retain(|_, files| files.len() > FILES_MAX);
    let complaint = |((name, _), files)| {
        format!("{name} has methods in more than {FILES_MAX} files; split it into parts: {files:?}")
    };
    by_type.into_iter().map(complaint).collect()
}

fn collect<'a>(path: &'a Path, items: &[Item], definitions: &mut Files<'a>, impls: &mut Files<'a>) {
    for item in items {
        let (files, name) = match item {
            Item::Struct(item) => (&mut *definitions, &item.ident),
            Item::Enum(item) => (&mut *definitions, &item.ident),
            Item::Impl(block) if block.trait_.is_none() => {
                let Type::Path(of) = &*block.self_ty else {
                    continue;
                };
                let last = of.path.segments.last().expect("a path is never empty");
                (&mut *impls, &last.ident)
            }
            Item::Mod(module) => {
                let items = module.content.as_ref().map_or(&[][..], |(_, items)| items);
                collect(path, items, definitions, impls);
                continue;
            }
            _ => continue,
        };
        files.entry(name.to_string()).or_default().insert(path);
    }
}

fn common_depth(one: &Path, other: &Path) -> usize {
    let pairs = one.components().zip(other.components());
    pairs.take_while(|(one, other)| one == other).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_file_of_one_types_own_methods_is_too_many() {
        let complaints = |third: &str| {
            let tree = Tree::of(&[
                ("log/lib.rs", "struct Log<T>(T); impl<T> Log<T> {}"),
                ("log/second.rs", "impl Log<u8> {} impl Log<u16> {}"),
                ("log/third.rs", third),
                ("other/lib.rs", "struct Log; impl Log {}"),
            ]);
            check(&tree).len()
        };
        assert_eq!(complaints("impl<T> crate::Log<T> {}"), 1);
        assert_eq!(complaints("mod inner { impl Log<u32> {} }"), 1);
        assert_eq!(complaints("impl Clone for Log<u8> {}"), 0);
        assert_eq!(complaints("struct Log; impl Log {}"), 0);
    }
}
