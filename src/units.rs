//! Numbers as people write and read them.

use phantom_protocol::memory::PROCESS;

/// Reads `2000000`, `2_000_000` or `2e6`.
pub fn parse_count(text: &str) -> Result<u64, String> {
    let text = text.replace('_', "");
    let whole = |number: &f64| number.fract() == 0.0 && (0.0..1e18).contains(number);
    let count = text.parse().ok().or_else(|| Some(text.parse().ok().filter(whole)? as u64));
    count.ok_or_else(|| "expected a whole number, such as 1000000 or 1e6".into())
}

/// Reads `512M`, `1.5GiB` or `2GB`. Only `KB`, `MB`, `GB` and `TB` are powers of ten.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let size = || {
        let number = text.trim_end_matches(char::is_alphabetic);
        let unit = text[number.len()..].to_ascii_lowercase();
        let scale = match unit.as_bytes() {
            [] | [b'b'] => 1.0,
            [prefix, rest @ ..] => {
                let power = b"kmgt".iter().position(|known| known == prefix)? as i32 + 1;
                match rest {
                    b"" | b"i" | b"ib" => 1024_f64.powi(power),
                    b"b" => 1000_f64.powi(power),
                    _ => return None,
                }
            }
        };
        Some(number.trim().parse::<f64>().ok()? * scale).filter(|size| (1.0..1e18).contains(size))
    };
    size().map(|size| size as u64).ok_or_else(|| "expected a size, such as 512MiB or 4GiB".into())
}

/// Reads a node's memory limit, which a forgotten unit would make impossible to keep.
pub fn parse_limit(text: &str) -> Result<u64, String> {
    Some(parse_size(text)?).filter(|&limit| limit >= PROCESS).ok_or_else(|| {
        format!("an idle node takes up to {}; give more, such as 512MiB or 4GiB", size(PROCESS))
    })
}

/// Reads `10Gbit` or `500MB`, either of which may end in `/s`, as bytes a second. `Gb` is refused, since it is written for both.
pub fn parse_rate(text: &str) -> Result<f64, String> {
    let text = text.strip_suffix("/s").unwrap_or(text);
    let bits = text.strip_suffix("bit").or(text.strip_suffix("bps"));
    let rate = match bits {
        Some(number) => parse_size(&format!("{number}B")).ok().map(|bits| bits as f64 / 8.0),
        None => parse_size(text).ok().filter(|_| text.ends_with('B')).map(|bytes| bytes as f64),
    };
    rate.ok_or_else(|| "expected bits or bytes a second, such as 10Gbit or 500MB".into())
}

/// Writes `1,234,567`.
pub fn count(number: u64) -> String {
    indicatif::HumanCount(number).to_string()
}

/// Writes `1.50 GiB`.
pub fn size(bytes: u64) -> String {
    indicatif::HumanBytes(bytes).to_string()
}

/// Writes `12.3 ms`, `4.56 s` or `7 min 8 s`.
pub fn time(seconds: f64) -> String {
    match seconds {
        ..1.0 => format!("{:.1} ms", seconds * 1e3),
        ..120.0 => format!("{seconds:.2} s"),
        _ => format!("{} min {} s", seconds as u64 / 60, seconds as u64 % 60),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_binary_unless_spelled_as_decimal() {
        for (text, bytes) in
            [("4096", 4096), ("512M", 512 << 20), ("1.5 GiB", 3 << 29), ("2gb", 2_000_000_000)]
        {
            assert_eq!(parse_size(text), Ok(bytes), "{text}");
        }
        for text in ["", "0", "-1G", "G", "1X", "1Gx", "inf"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_rate_must_say_whether_it_is_in_bits_or_in_bytes() {
        for (text, bytes) in [("10Gbit", 1.25e9), ("200 Mbit/s", 25e6), ("1Gbps", 125e6), ("500MB/s", 500e6)]
        {
            assert_eq!(parse_rate(text), Ok(bytes), "{text}");
        }
        for text in ["", "10", "10G", "10Gb", "10Gb/s", "10GBps", "0Gbit", "bit"] {
            assert!(parse_rate(text).is_err(), "{text}");
        }
    }

    #[test]
    fn counts_may_have_an_exponent_but_no_fraction() {
        assert_eq!(parse_count("2.7e8"), Ok(270_000_000));
        assert_eq!(parse_count("1_000"), Ok(1000));
        assert!(parse_count("1.5").is_err() && parse_count("-1").is_err() && parse_count("nan").is_err());
    }
}
