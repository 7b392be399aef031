//! It only has to build.

fn main() {
    println!("{:?}", scatterback_client::Options::default());
}
