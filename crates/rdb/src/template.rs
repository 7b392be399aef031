//! Redis's hashes that take the names of their fields from a *template*. A file has each template once, before its
//! keys, and a payload has its own.

use crate::{Blob, Error, Reader, packed, tag};
use std::collections::BTreeMap;

/// The names of fields, by their template's id.
pub(crate) type Templates<'v> = BTreeMap<u64, Vec<Blob<'v>>>;

pub(crate) fn read_hash<'v>(
    reader: &mut Reader<'v, '_>,
    tag: u8,
    templates: &Templates<'v>,
) -> Result<Vec<(Blob<'v>, Blob<'v>)>, Error> {
    let with_id = |id: Option<u64>| {
        id.and_then(|it| templates.get(&it))
            .cloned()
            .ok_or(Error::Malformed)
    };
    let names = match tag {
        tag::TEMPLATE_ID_AND_LISTPACK => None,
        tag::TEMPLATE_ID_AND_VALUES => Some(with_id(Some(reader.length()?))?),
        _ => Some(match reader.length()? {
            0 => reader.unpack(packed::listpack)?,
            1 => reader.counted(Reader::string)?,
            _ => return Err(Error::Malformed),
        }),
    };
    let (names, values) = match names {
        Some(names) if tag != tag::TEMPLATE_AND_LISTPACK => {
            let values = names
                .iter()
                .map(|_| reader.string())
                .collect::<Result<_, _>>()?;
            (names, values)
        }
        // A listpack begins with the template's id.
        names => {
            let mut all = reader.unpack(packed::listpack)?.into_iter();
            let id = all
                .next()
                .and_then(|it| str::from_utf8(&it).ok()?.parse().ok());
            (names.map_or_else(|| with_id(id), Ok)?, Vec::from_iter(all))
        }
    };
    match names.len() == values.len() {
        true => Ok(names.into_iter().zip(values).collect()),
        false => Err(Error::Malformed),
    }
}
