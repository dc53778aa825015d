use std::collections::BTreeMap;

use proptest::prelude::*;

use super::*;

type Nested = BTreeMap<String, Vec<(bool, u16, Option<i64>, Result<u64, String>)>>;

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, ..crate::create_proptest_config() })]

    #[test]
    fn nested_values_round_trip(value: Nested) {
        prop_assert_eq!(decode_value::<Nested>(&encode_value(&value)?)?, value);
    }

    #[test]
    fn timestamps_and_long_digit_runs_round_trip(
        value in prop::collection::vec(("[019é/]{0,50}", "1[0-9]{15,45}", 1u64 << 50..1 << 52), 0..50),
    ) {
        prop_assert_eq!(decode_value::<Vec<(String, String, u64)>>(&encode_value(&value)?)?, value);
    }
}

#[test]
fn fields_that_a_file_lacks_read_as_their_defaults() {
    #[derive(Serialize)]
    struct Old {
        name: String,
    }
    #[derive(Debug, Default, PartialEq, Deserialize)]
    struct New {
        added: (u64, String, Option<u8>, Vec<u8>),
        name: String,
    }
    let name = "edge-1".to_owned();
    let bytes = encode_value(&Old { name: name.clone() }).unwrap();
    let expected = New {
        name,
        ..New::default()
    };
    assert_eq!(decode_value::<New>(&bytes).unwrap(), expected);
}

#[test]
fn regular_paths_and_times_take_almost_no_space() {
    let create_entry = |msn: u64| {
        (
            format!("/live/final/v0/s{msn}.m4s"),
            (1 << 50) + 2_000_000 * msn,
        )
    };
    let entries: Vec<_> = (1..25_000).map(create_entry).collect();
    let size = encode_value(&entries).unwrap().len();
    assert!(size < 500, "{size} bytes");
}
