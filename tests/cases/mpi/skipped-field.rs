//! A child sums the values that it is given, leaving out some.
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Task {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    left_out: Vec<u32>,
    start: u32,
    values: Vec<u32>,
}

fn sum(task: Task) -> u32 {
    task.start + task.values.iter().filter(|it| !task.left_out.contains(it)).sum::<u32>()
}

fn main() {
    tidewater::main(|| {
        for left_out in [vec![9], vec![]] {
            let task = Task { left_out, start: 0, values: vec![1, 20, 300, 4000] };
            match tidewater::spawn(sum, task).and_then(|child| child.join()) {
                Ok(sum) => println!("{sum}"),
                Err(_) => println!("refused"),
            }
        }
    })
}
