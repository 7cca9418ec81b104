// unwind ROUNDS: spends its time in the C++ library and in the unwinder, and prints a digest of
// each round.

#include "common.h"
#include <iomanip>
#include <iostream>
#include <map>
#include <memory>
#include <regex>
#include <stdexcept>
#include <string>

namespace {

struct Digest {
    uint64_t value = rank();
    void add(uint64_t more) { value = mix(value ^ more); }
    ~Digest() { std::cout << "the thread-local ends as " << value << '\n'; }
};
thread_local Digest digest;

struct Guard {
    uint64_t depth;
    ~Guard() { digest.add(depth); }
};

void descend(uint64_t depth) {
    auto guard = std::make_unique<Guard>(Guard{depth});
    if (depth > 0) descend(depth - 1);
    if (depth == 0) throw std::runtime_error("code " + std::to_string(digest.value % 100000));
}

}  // namespace

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    static const std::regex code("code ([0-9]+)");
    std::map<std::string, std::shared_ptr<uint64_t>> seen;
    for (int round = 0; round < std::stoi(argv[1]); round++) {
        for (int i = 0; i < 50; i++) {
            try {
                descend(digest.value % 40);
            } catch (const std::exception &error) {
                std::cmatch match;
                if (!std::regex_match(error.what(), match, code)) return 3;
                seen[match[1]] = std::make_shared<uint64_t>(digest.value);
            }
        }
        while (seen.size() > 2000) seen.erase(seen.begin());
        for (const auto &[name, value] : seen) digest.add(*value + name.size());
        std::cout << std::setw(6) << round << ' ' << digest.value << '\n';
    }
}
