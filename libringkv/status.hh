// Error reporting and string conversion, for every file of the native half.
#pragma once

#include <string_view>

#include "bridge.h"

namespace ringkv {

// Sets the calling thread's last error, and returns status. It allocates nothing.
ringkv_status report_error(ringkv_status status, std::string_view message);

inline bool has_null_data(ringkv_bytes bytes) { return bytes.data == nullptr && bytes.length > 0; }
inline ringkv_status report_null_data() { return report_error(RINGKV_INVALID, "a ringkv_bytes has NULL data and a length that is not 0"); }

inline std::string_view to_string_view(ringkv_bytes bytes) { return {bytes.data, bytes.length}; }
inline ringkv_bytes to_bytes(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace ringkv
