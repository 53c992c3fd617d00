# find_package(ringkv) defines ringkv::ringkv, the shared library, and ringkv::ringkv_static.
if(TARGET ringkv::ringkv)
  return()
endif()

get_filename_component(_ringkv_prefix "${CMAKE_CURRENT_LIST_DIR}/../../.." ABSOLUTE)

add_library(ringkv::ringkv SHARED IMPORTED)
set_target_properties(ringkv::ringkv PROPERTIES
  IMPORTED_LOCATION "${_ringkv_prefix}/lib/@SONAME@"
  IMPORTED_SONAME "@SONAME@"
  INTERFACE_INCLUDE_DIRECTORIES "${_ringkv_prefix}/include")

add_library(ringkv::ringkv_static STATIC IMPORTED)
set_target_properties(ringkv::ringkv_static PROPERTIES
  IMPORTED_LOCATION "${_ringkv_prefix}/lib/libringkv.a"
  INTERFACE_INCLUDE_DIRECTORIES "${_ringkv_prefix}/include"
  INTERFACE_LINK_LIBRARIES "stdc++;m;resolv;dl;pthread")

unset(_ringkv_prefix)
