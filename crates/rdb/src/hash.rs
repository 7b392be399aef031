//! Hashes whose fields expire. Valkey and Redis store them in different ways, and both use tag 22.

use crate::{Blob, Error, Reader, Writer, packed, tag};

/// A name, a value, and perhaps a deadline in milliseconds since 1970, which is below 2^63.
pub type ExpiringField<'v> = (Blob<'v>, Blob<'v>, Option<u64>);

/// As Valkey does.
pub(crate) fn write(writer: &mut Writer, fields: &[ExpiringField]) {
    writer.length(fields.len() as u64);
    for (name, value, deadline) in fields {
        writer.string(name);
        writer.string(value);
        writer.0.extend(deadline.unwrap_or(u64::MAX).to_le_bytes());
    }
}

/// As Redis does, under [`tag::EXPIRING_HASH_FROM_EARLIEST`]. It has no deadline after the year 10889.
pub(crate) fn write_for_redis(writer: &mut Writer, fields: &[ExpiringField]) {
    const LATEST_MS: u64 = (1 << 48) - 1;
    let deadline = |field: &ExpiringField| field.2.map(|it| it.clamp(1, LATEST_MS));
    let earliest_ms = fields.iter().filter_map(deadline).min().unwrap_or(1);
    writer.0.extend(earliest_ms.to_le_bytes());
    writer.length(fields.len() as u64);
    for field in fields {
        writer.length(deadline(field).map_or(0, |it| it - earliest_ms + 1));
        writer.string(&field.0);
        writer.string(&field.1);
    }
}

pub(crate) fn read<'v>(
    reader: &mut Reader<'v, '_>,
    tag: u8,
) -> Result<Vec<ExpiringField<'v>>, Error> {
    let fields = match reader.is_of_valkey {
        true => reader.counted(|it| {
            let (name, value, at_ms) =
                (it.string()?, it.string()?, u64::from_le_bytes(it.array()?));
            Ok((name, value, Some(at_ms).filter(|&it| it != u64::MAX)))
        })?,
        false => read_of_redis(reader, tag)?,
    };
    let is_sound = fields.iter().all(|it| it.2 <= Some(i64::MAX as u64));
    is_sound.then_some(fields).ok_or(Error::Malformed)
}

/// A field without a deadline has 0. A table that begins with the earliest deadline counts from there,
/// starting at 1.
fn read_of_redis<'v>(
    reader: &mut Reader<'v, '_>,
    tag: u8,
) -> Result<Vec<ExpiringField<'v>>, Error> {
    let variant = tag - tag::EXPIRING_HASH;
    let earliest_ms = match variant {
        0 | 1 => 1,
        _ => u64::from_le_bytes(reader.array()?),
    };
    if variant.is_multiple_of(2) {
        return reader.counted(|it| {
            let deadline = it
                .length()?
                .checked_sub(1)
                .map(|ms| ms.saturating_add(earliest_ms));
            Ok((it.string()?, it.string()?, deadline))
        });
    }
    let (mut elements, mut fields) = (reader.unpack(packed::listpack)?.into_iter(), Vec::new());
    while let Some(name) = elements.next() {
        let (value, digits) = elements
            .next()
            .zip(elements.next())
            .ok_or(Error::Malformed)?;
        let at_ms = str::from_utf8(&digits).ok().and_then(|it| it.parse().ok());
        fields.push((
            name,
            value,
            Some(at_ms.ok_or(Error::Malformed)?).filter(|&it| it > 0),
        ));
    }
    Ok(fields)
}
