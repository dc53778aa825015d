//! Splits a string into a template and its numbers. URLs, node names and messages have few templates.

/// Stands for a number. A template has no other digit but 0, with which no number starts.
pub const PLACEHOLDER: char = '1';
/// Every number of this many digits fits in 64 bits.
const MAX_DIGITS: usize = 19;

/// Returns the template and the numbers of `text`.
pub fn split_text(mut text: &str) -> (String, Vec<u64>) {
    let (mut template, mut numbers) = (String::with_capacity(text.len()), Vec::new());
    while let Some(start) = text.find(|character| matches!(character, '1'..='9')) {
        let digits = text[start..].bytes().take_while(u8::is_ascii_digit);
        let digits = digits.take(MAX_DIGITS);
        let end = start + digits.clone().count();
        numbers.push(digits.fold(0, |number, digit| 10 * number + u64::from(digit - b'0')));
        template.push_str(&text[..start]);
        template.push(PLACEHOLDER);
        text = &text[end..];
    }
    (template + text, numbers)
}
