// Needs the Go half to answer, even before main, and its own calls of libc to be unaffected by the library's wrappers.
#include <signal.h>

#include <memory>
#include <string>
#include <thread>

#include "../check.h"

namespace {

const std::string connect_error = [] {
    ringkv_config config = {"portless", nullptr, 0, 0, 0};
    ringkv_client *client;
    CHECK(ringkv_connect(&config, &client) == RINGKV_INVALID);
    return ringkv_get_last_error();
}();

volatile sig_atomic_t signal_count;

}  // namespace

int main() {
    CHECK(connect_error.find("portless") != std::string::npos);
    struct sigaction action {};
    CHECK(sigaction(SIGSEGV, nullptr, &action) == 0 && action.sa_handler == SIG_DFL);
    action.sa_handler = [](int) { signal_count = signal_count + 1; };
    CHECK(sigaction(SIGUSR1, &action, nullptr) == 0);
    std::thread([] { raise(SIGUSR1); }).join();
    // The library instantiates these templates too.
    CHECK(*std::make_shared<std::string>(std::to_string(static_cast<size_t>(signal_count))) == "1");
}
