# find_package(ringkv) defines ringkv::ringkv, the DLL. $<TARGET_RUNTIME_DLLS:program> names it for a copy beside the program.
if(TARGET ringkv::ringkv)
  return()
endif()

get_filename_component(_ringkv_prefix "${CMAKE_CURRENT_LIST_DIR}/../../.." ABSOLUTE)

add_library(ringkv::ringkv SHARED IMPORTED)
set_target_properties(ringkv::ringkv PROPERTIES
  IMPORTED_LOCATION "${_ringkv_prefix}/bin/ringkv.dll"
  IMPORTED_IMPLIB "${_ringkv_prefix}/lib/ringkv.lib"
  INTERFACE_INCLUDE_DIRECTORIES "${_ringkv_prefix}/include")

unset(_ringkv_prefix)
