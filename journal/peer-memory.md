# A peer's memory budget
