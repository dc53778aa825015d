//! The memory of an origin whose listeners are full of uploads.

use crate::{
    fixture::{NAMES, Origins},
    print_peak_memory,
};

pub async fn measure_floods() {
    livetier_node::raise_open_file_limit().unwrap();
    for (connection_count, stream_count) in [(2000, None), (2000, Some(1)), (100, Some(20))] {
        let origins = Origins::create(Default::default()).start_nodes().await;
        origins
            .flood_with_uploads(NAMES[0], connection_count, stream_count)
            .await;
        origins.publish_parts(&NAMES, 0..3).await;
        print!("{connection_count} connections, HTTP/2 streams {stream_count:?}: ");
        print_peak_memory(&origins);
    }
}
